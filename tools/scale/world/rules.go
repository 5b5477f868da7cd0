package world

import (
	"fmt"
	"strings"
)

// A Rule is an alert on one scope.
type Rule struct {
	Scope
	Name, Expr string
}

// An alert is a rule with its scope, window and threshold left open. Thresholds are near the
// usual values, so that some rules fire.
type alert struct {
	template  string
	threshold float64
}

// Rules returns them all: 20,000 at scale 1, no two alike.
func (f *Fleet) Rules() (all []Rule) {
	for _, kind := range []struct {
		label, prefix string
		count, scopes int
		windows       []string
		alerts        []alert
		shapes        []string
	}{
		{"service", "service", 6000, len(f.services), []string{"1m", "5m", "30m"}, serviceAlerts, part(f.Shapes.Alerts, 0, 38)},
		{"depot", "depot", 13000, len(f.depots), []string{"1m", "5m"}, depotAlerts, part(f.Shapes.Alerts, 38, 71)},
		{"region", "region", 100, f.regions, []string{"1m", "5m", "30m"}, regionAlerts, part(f.Shapes.Alerts, 71, 84)},
		{"instance", "host", 900, f.scaled(300, 1), []string{"5m"}, hostAlerts, part(f.Shapes.Alerts, 84, AlertShapes)},
	} {
		for n := range f.scaled(kind.count, 4) {
			if len(kind.shapes) > 0 {
				scope := Scope{kind.label, name(kind.prefix, n/len(kind.shapes)%kind.scopes)}
				all = append(all, Rule{scope, fmt.Sprintf("Alert%d", len(all)), scope.fill(kind.shapes[n%len(kind.shapes)])})
				continue
			}
			// The digits of n choose, and what is left of it raises the threshold.
			digit := func(base int) (d int) {
				n, d = n/base, n%base
				return d
			}
			a := kind.alerts[digit(len(kind.alerts))]
			scope := Scope{kind.label, name(kind.prefix, digit(kind.scopes))}
			expr := strings.ReplaceAll(scope.fill(a.template), "[w]", "["+kind.windows[digit(len(kind.windows))]+"]")
			all = append(all, Rule{scope, fmt.Sprintf("Alert%d", len(all)), fmt.Sprintf("%s %.5g", expr, a.threshold*(1+0.15*float64(n)))})
		}
	}
	return all
}

var serviceAlerts = []alert{
	{`sum(rate(http_requests_total{$,code=~"50[03]"}[w])) / sum(rate(http_requests_total{$}[w])) >`, 0.008},
	{`histogram_quantile(0.99, sum by (le) (rate(http_request_seconds_bucket{$}[w]))) >`, 0.75},
	{`histogram_quantile(0.9, sum by (le) (rate(db_statement_seconds_bucket{$}[w]))) >`, 0.032},
	{`sum by (handler) (rate(http_requests_total{$,code="503"}[w])) >`, 15},
	{`max by (container) (max_over_time(pod_memory_bytes{$}[w])) >`, 9.4e8},
	{`avg(rate(pod_cpu_seconds_total{$}[w])) >`, 0.3},
	{`sum by (stage) (avg_over_time(backlog_parcels{$}[w])) >`, 8000},
}

var depotAlerts = []alert{
	{`sum(rate(parcels_sorted_total{$,outcome="sorted"}[w])) <`, 620},
	{`sum(rate(parcels_sorted_total{$,outcome="jammed"}[w])) / sum(rate(parcels_sorted_total{$}[w])) >`, 0.0105},
	{`max(max_over_time(cold_store_celsius{$}[w])) >`, -13.4},
	{`sum by (stage) (avg_over_time(backlog_parcels{$}[w])) >`, 3000},
	{`avg(rate(node_cpu_seconds_total{$,mode="user"}[w])) >`, 0.192},
	{`sum(increase(node_network_drops_total{$}[w])) >`, 1500},
	{`sum(rate(http_requests_total{$,code=~"50[03]"}[w])) >`, 80},
	{`max by (instance) (avg_over_time(node_load1{$}[w])) >`, 4.1},
	{`quantile(0.9, avg_over_time(backlog_parcels{$}[w])) >`, 66},
}

var regionAlerts = []alert{
	{`sum(rate(parcels_sorted_total{$,outcome="sorted"}[w])) <`, 5000},
	{`sum(rate(http_requests_total{$,code=~"50[03]"}[w])) / sum(rate(http_requests_total{$}[w])) >`, 0.0078},
	{`sum by (depot) (avg_over_time(backlog_parcels{$}[w])) >`, 15000},
	{`count by (depot) (max_over_time(cold_store_celsius{$}[w]) > -16) >`, 40},
}

var hostAlerts = []alert{
	{`node_filesystem_fill_ratio{$} >`, 0.85},
	{`avg_over_time(node_load1{$}[w]) >`, 3},
	{`sum(increase(node_network_drops_total{$}[w])) >`, 50},
}
