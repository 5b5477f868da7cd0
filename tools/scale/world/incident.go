package world

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"
)

// An incident's times are from its beginning, when one region goes dark and the next begins to limp.
const (
	darkRegion, limpingRegion = "region-0", "region-1"
	darkFor, limpsFor         = 2 * time.Minute, 3 * time.Minute
	// BridgeDeclared is when somebody declares the dashboard that the incident's responders share.
	BridgeDeclared = 70 * time.Second
	// IncidentLasts is when most of its viewers have left.
	IncidentLasts = 220 * time.Second
)

// Bridge is the pace of the responders' dashboard.
var Bridge = Pace{20 * time.Minute, 5 * time.Second, 5 * time.Second}

var bridgePanels = []string{
	`sum by (code) (rate(http_requests_total{code=~"5.."}[40s]))`,
	`sum by (depot) (rate(parcels_sorted_total{$,outcome="jammed"}[40s]))`,
	`histogram_quantile(0.995, sum by (le, method) (rate(http_request_seconds_bucket{$}[40s])))`,
	`sum by (release) (backlog_parcels{$,stage="sorting"} * on (instance) group_left (release) release_info{$})`,
	`now: topk(15, sum by (service) (increase(http_requests_total{code="503"}[4m])))`,
}

// Rush returns the 2,000 dashboards, at scale 1, that an incident opens. Most are those of an ordinary
// day, at a pace of the viewer's own choosing. Nobody has declared them.
func (f *Fleet) Rush() (all []Dashboard) {
	const second = time.Second
	byLabel := map[string][]Dashboard{}
	for _, d := range f.Dashboards() {
		byLabel[d.Label] = append(byLabel[d.Label], d)
	}
	for _, kind := range []struct {
		label, prefix string
		count         int
		popularity    zipf
		Pace
		opens, closes time.Duration
	}{
		{"region", "region", 300, newZipf(f.regions, 1.2), Bridge, 25 * second, 0},
		{"service", "service", 500, newZipf(len(f.services), 0.8), Pace{15 * time.Minute, 5 * second, 5 * second}, 30 * second, IncidentLasts},
		{"depot", "depot", 500, newZipf(len(f.depots), 0), Pace{2 * time.Hour, 20 * second, Refresh}, 35 * second, 0},
		{"instance", "host", 700, newZipf(f.Size, 0), Pace{30 * time.Minute, 10 * second, Refresh}, 40 * second, IncidentLasts},
	} {
		for i := range f.scaled(kind.count, 1) {
			scope := Scope{kind.label, name(kind.prefix, kind.popularity.pick(mix(mix(f.Seed, saltRush), uint64(len(all)))))}
			d := newDashboard(scope, kind.Pace, bridgePanels)
			if kind.Pace != Bridge {
				like := byLabel[kind.label][i%len(byLabel[kind.label])]
				d.Panels = nil
				for _, p := range like.Panels {
					d.Panels = append(d.Panels, Panel{strings.ReplaceAll(p.Expr, like.fill("$"), scope.fill("$")), p.Instant})
				}
			}
			d.Opens, d.Closes = kind.opens, kind.closes
			all = append(all, d)
		}
	}
	return all
}

// Pokes are queries that are each asked once during an incident.
type Pokes struct {
	PerSecond     float64 // at scale 1
	Opens, Closes time.Duration
	Pace
	templates []string
}

// Poking is what responders try, and Ruinous what they should not: those may be refused.
var (
	Poking = Pokes{400, 40 * time.Second, 180 * time.Second, Pace{Range: 25 * time.Minute, Step: 6 * time.Second}, []string{
		`rate(http_requests_total{instance="HOST"}[W]) > N`,
		`sum by (service) (rate(node_network_bytes_total{depot="DEPOT"}[W])) * N`,
		`quantile(N, max_over_time(backlog_parcels{depot="DEPOT"}[W]))`,
	}}
	Ruinous = Pokes{2, 90 * time.Second, 150 * time.Second, Pace{Range: 40 * time.Minute, Step: Refresh}, []string{
		`quantile(N, rate(node_kernel_events_total[15m]))`,
		`count by (__name__) ({__name__=~"node_.*"} > N)`,
		`max(stddev_over_time(rate(http_request_seconds_bucket[1m])[20m:5s])) * N`,
	}}
)

// Draw returns a query that nobody has asked before.
func (p Pokes) Draw(f *Fleet) (Scope, Panel) {
	h, template := f.Host(rand.N(f.Size)), p.templates[rand.N(len(p.templates))]
	scope := Scope{"depot", h.Depot}
	if strings.Contains(template, "HOST") {
		scope = Scope{"instance", h.Name}
	}
	window := []string{"25s", "70s", "3m", "9m"}[rand.N(4)]
	return scope, Panel{Expr: strings.NewReplacer("HOST", h.Name, "DEPOT", h.Depot, "W", window, "N", fmt.Sprintf("%.6f", rand.Float64())).Replace(template)}
}
