package world

import (
	"slices"
	"strings"
	"time"
)

const (
	// Refresh is the time between a dashboard's refreshes, and the step of its graphs and of the rules.
	Refresh = 15 * time.Second
	// Range is how much a graph shows.
	Range = time.Hour
	// Panels is how many a dashboard has.
	Panels = 20
)

// A Scope is the hosts that have one value of a label.
type Scope struct{ Label, Value string }

// Has reports whether the host is in the scope.
func (s Scope) Has(h Host) bool {
	value, _ := h.Label(s.Label)
	return value == s.Value
}

// fill puts the scope in place of each $.
func (s Scope) fill(template string) string {
	return strings.ReplaceAll(template, "$", s.Label+`="`+s.Value+`"`)
}

// A Panel is one query of a dashboard.
type Panel struct {
	Expr    string
	Instant bool
}

// Shapes are queries with a $ in place of their scope. A panel's may begin with "now: ", for an instant query.
type Shapes struct {
	Aggregates, OfAHost []string // panels that suit many hosts, and one
	Alerts              []string
}

// How many Shapes of each kind a fleet needs: 400 in all.
const AggregateShapes, HostShapes, AlertShapes = 12 * Panels, 3 * Panels, 100

// A Pace is what a viewer has chosen to see, and how often.
type Pace struct{ Range, Step, Refresh time.Duration }

// Usual is the pace of all dashboards but an incident's.
var Usual = Pace{Range, Refresh, Refresh}

// A Dashboard is open on somebody's screen. Many may show the same scope.
type Dashboard struct {
	Scope
	Pace
	Panels     []Panel
	Undeclared bool
	// An incident's dashboard opens and closes so long after the incident begins. It stays open if Closes is 0.
	Opens, Closes time.Duration
}

func newDashboard(scope Scope, pace Pace, templates []string) Dashboard {
	d := Dashboard{Scope: scope, Pace: pace}
	for _, template := range templates {
		template, instant := strings.CutPrefix(template, "now: ")
		d.Panels = append(d.Panels, Panel{d.fill(template), instant})
	}
	return d
}

// Dashboards returns those of an ordinary day: 3,000 at scale 1, where some 200 show the largest service.
// With Shapes, a scope has several layouts, and about one dashboard in 60 has this package's panels and is not declared.
func (f *Fleet) Dashboards() (all []Dashboard) {
	aggregates, ofAHost := slices.Collect(slices.Chunk(f.Shapes.Aggregates, Panels)), slices.Collect(slices.Chunk(f.Shapes.OfAHost, Panels))
	for _, kind := range []struct {
		label, prefix string
		count         int
		popularity    zipf
		panels        [Panels]string
		layouts       [][]string
	}{
		{"service", "service", 1200, newZipf(len(f.services), 1), servicePanels, part(aggregates, 0, 5)},
		{"depot", "depot", 1350, newZipf(len(f.depots), 0.7), depotPanels, part(aggregates, 5, 11)},
		{"region", "region", 120, newZipf(f.regions, 0.5), regionPanels, part(aggregates, 11, 12)},
		{"instance", "host", 330, newZipf(f.Size, 0.6), hostPanels, ofAHost},
	} {
		for i := range f.scaled(kind.count, 3) {
			rank := kind.popularity.pick(mix(mix(f.Seed, saltDashboard), uint64(len(all))))
			templates, undeclared := kind.panels[:], len(kind.layouts) > 1 && i%60 == 30
			if len(kind.layouts) > 0 && !undeclared {
				templates = kind.layouts[i%len(kind.layouts)]
			}
			d := newDashboard(Scope{kind.label, name(kind.prefix, rank)}, Usual, templates)
			d.Undeclared = undeclared
			all = append(all, d)
		}
	}
	return all
}

// part is all[from:to], or nothing if all is empty.
func part[T any](all []T, from, to int) []T { return all[min(from, len(all)):min(to, len(all))] }

// Edited returns the dashboard after the rollout, which widens the windows of its first two panels.
func (d Dashboard) Edited() Dashboard {
	d.Panels = append([]Panel(nil), d.Panels...)
	for i := range d.Panels[:2] {
		d.Panels[i].Expr = strings.ReplaceAll(d.Panels[i].Expr, "[1m]", "[2m]")
	}
	return d
}

var servicePanels = [Panels]string{
	`sum by (code) (rate(http_requests_total{$}[1m]))`,
	`sum by (container) (rate(pod_cpu_seconds_total{$}[1m]))`,
	`sum by (handler) (rate(http_requests_total{$,code="200"}[1m]))`,
	`sum(rate(http_request_seconds_count{$}[1m]))`,
	`sum by (region) (rate(http_requests_total{$,code=~"50[03]"}[5m]))`,
	`1 - sum(rate(http_requests_total{$,code="200"}[5m])) / sum(rate(http_requests_total{$}[5m]))`,
	`histogram_quantile(0.9, sum by (le) (rate(http_request_seconds_bucket{$}[5m])))`,
	`histogram_quantile(0.99, sum by (method, le) (rate(http_request_seconds_bucket{$}[5m])))`,
	`histogram_quantile(0.99, sum by (le) (rate(db_statement_seconds_bucket{$}[5m])))`,
	`sum(rate(db_statement_seconds_sum{$}[1m])) / sum(rate(db_statement_seconds_count{$}[1m]))`,
	`sum by (method) (rate(http_request_seconds_sum{$}[1m]))`,
	`avg by (container) (pod_memory_bytes{$})`,
	`max by (container) (pod_memory_bytes{$})`,
	`sum by (stage) (backlog_parcels{$})`,
	`quantile(0.9, backlog_parcels{$})`,
	`avg by (region) (node_load1{$})`,
	`avg(rate(node_cpu_seconds_total{$,mode="user"}[1m]))`,
	`now: topk(5, sum by (instance) (rate(http_requests_total{$,code="500"}[5m])))`,
	`now: count by (release) (release_info{$})`,
	`now: sum(up{$})`,
}

var depotPanels = [Panels]string{
	`sum by (belt) (rate(parcels_sorted_total{$,outcome="sorted"}[1m]))`,
	`sum by (code) (rate(http_requests_total{$}[1m]))`,
	`sum by (outcome) (rate(parcels_sorted_total{$}[1m]))`,
	`100 * sum(rate(parcels_sorted_total{$,outcome="jammed"}[5m])) / sum(rate(parcels_sorted_total{$}[5m]))`,
	`sum by (stage) (backlog_parcels{$})`,
	`max by (stage) (max_over_time(backlog_parcels{$}[5m]))`,
	`quantile(0.75, backlog_parcels{$})`,
	`avg by (probe) (cold_store_celsius{$})`,
	`max(cold_store_celsius{$})`,
	`min(min_over_time(cold_store_celsius{$}[1m]))`,
	`sum by (mode) (rate(node_cpu_seconds_total{$,mode!="idle"}[1m]))`,
	`sum by (use) (node_memory_bytes{$})`,
	`avg(node_load1{$})`,
	`8 * sum by (direction) (rate(node_network_bytes_total{$}[1m]))`,
	`sum(increase(node_network_drops_total{$}[5m]))`,
	`sum by (direction) (rate(node_disk_bytes_total{$}[1m]))`,
	`histogram_quantile(0.95, sum by (le) (rate(http_request_seconds_bucket{$}[5m])))`,
	`now: sum(increase(parcels_sorted_total{$,outcome="sorted"}[30m]))`,
	`now: topk(10, max by (instance) (node_filesystem_fill_ratio{$}))`,
	`now: count(up{$})`,
}

var regionPanels = [Panels]string{
	`sum by (depot) (rate(parcels_sorted_total{$,outcome="sorted"}[1m]))`,
	`sum(rate(http_requests_total{$}[1m]))`,
	`sum by (service) (rate(http_requests_total{$,code=~"50[03]"}[5m]))`,
	`1 - sum(rate(http_requests_total{$,code="200"}[5m])) / sum(rate(http_requests_total{$}[5m]))`,
	`histogram_quantile(0.99, sum by (le) (rate(http_request_seconds_bucket{$}[5m])))`,
	`histogram_quantile(0.99, sum by (le) (rate(db_statement_seconds_bucket{$}[5m])))`,
	`sum by (outcome) (rate(parcels_sorted_total{$}[5m]))`,
	`sum by (stage) (backlog_parcels{$})`,
	`quantile(0.99, backlog_parcels{$})`,
	`max by (depot) (cold_store_celsius{$})`,
	`avg(rate(node_cpu_seconds_total{$,mode="user"}[1m]))`,
	`quantile(0.9, node_load1{$})`,
	`sum by (use) (node_memory_bytes{$})`,
	`8 * sum by (direction) (rate(node_network_bytes_total{$}[1m]))`,
	`sum(rate(pod_cpu_seconds_total{$}[1m]))`,
	`count(release_info{$})`,
	`sum by (region) (rate(parcels_sorted_total{outcome="sorted"}[1m]))`, // the whole fleet, for comparison
	`now: topk(10, sum by (depot) (backlog_parcels{$}))`,
	`now: sum(up{$})`,
	`now: count(node_filesystem_fill_ratio{$} > 0.85)`,
}

var hostPanels = [Panels]string{
	`sum by (mode) (rate(node_cpu_seconds_total{$}[1m]))`,
	`sum by (code) (rate(http_requests_total{$}[1m]))`,
	`rate(node_cpu_seconds_total{$,mode="user"}[1m])`,
	`node_load1{$}`,
	`node_memory_bytes{$}`,
	`100 * node_filesystem_fill_ratio{$}`,
	`rate(node_disk_bytes_total{$,direction="in"}[1m])`,
	`rate(node_disk_bytes_total{$,direction="out"}[1m])`,
	`8 * rate(node_network_bytes_total{$}[1m])`,
	`increase(node_network_drops_total{$}[5m])`,
	`rate(node_kernel_events_total{$,event=~"e[1-4]"}[1m])`,
	`histogram_quantile(0.9, sum by (le) (rate(http_request_seconds_bucket{$}[5m])))`,
	`histogram_quantile(0.99, rate(db_statement_seconds_bucket{$}[5m]))`,
	`rate(pod_cpu_seconds_total{$}[1m])`,
	`pod_memory_bytes{$}`,
	`backlog_parcels{$}`,
	`cold_store_celsius{$}`,
	`sum by (belt) (rate(parcels_sorted_total{$}[1m]))`,
	`now: release_info{$}`,
	`now: resets(db_statement_seconds_count{$}[30m])`,
}
