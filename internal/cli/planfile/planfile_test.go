package planfile

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/common/model"
)

// lines lists what is found in a file as "step/range expr", and then what is skipped.
func lines(t *testing.T, file string, o Options) []string {
	t.Helper()
	var found Found
	if err := found.Add([]byte(file), o); err != nil {
		return []string{"error: " + err.Error()}
	}
	var all []string
	for _, q := range found.Queries {
		all = append(all, fmt.Sprintf("%s/%s %s", model.Duration(q.Step), model.Duration(q.Range), q.Expr))
	}
	return append(all, found.Skipped...)
}

func expect(t *testing.T, got []string, want ...string) {
	t.Helper()
	if !slices.EqualFunc(got, want, strings.HasPrefix) {
		t.Errorf("got\n%s\nwant\n%s", strings.Join(got, "\n"), strings.Join(want, "\n"))
	}
}

func TestStepsAreGrafanas(t *testing.T) {
	const file = `{"dashboard": {"time": {"from": "now-1h"}, "panels": [{"targets": [{"expr": "rate(x[$__rate_interval])"}]}]}}`
	expect(t, lines(t, file, Options{}), "15s/1h rate(x[1m])")
	expect(t, lines(t, file, Options{Range: 6 * time.Hour}), "20s/6h rate(x[1m])")
	expect(t, lines(t, file, Options{Range: 24 * time.Hour}), "1m/1d rate(x[1m15s])")
	expect(t, lines(t, file, Options{Range: 7 * 24 * time.Hour}), "10m/1w rate(x[10m15s])")
}

func TestPanels(t *testing.T) {
	expect(t, lines(t, `{"time": {"from": "now-1h"}, "rows": [{"panels": [
		{"datasource": "old name", "interval": ">1m", "targets": [{"expr": "rate(a[$__rate_interval])"}, {"expr": "hidden", "hide": true}]},
		{"maxDataPoints": "10", "targets": [{"expr": "increase(b[$__interval])"}, {"expr": "increase(b[${__interval}])"}]},
		{"timeFrom": "2h", "targets": [{"expr": "increase(c[$__range]) / $__range_s", "instant": true}]},
		{"datasource": {"type": "loki"}, "targets": [{"expr": "{app=\"x\"} |= \"error\""}]},
		{"title": "Broken", "targets": [{"expr": "sum("}]}
	]}]}`, Options{}),
		"1m/1h rate(a[4m])", "5m/1h increase(b[5m])", "0s/0s increase(c[2h]) / 7200", `panel "Broken": sum(: `)
}

func TestVariables(t *testing.T) {
	const file = `{"templating": {"list": [
		{"name": "job", "query": {"query": "label_values(job)"}, "current": {"value": "a.b"}},
		{"name": "job_too", "multi": true, "current": {"value": ["a.b", "c"]}},
		{"name": "all", "includeAll": true, "current": {"value": "$__all"}, "options": [{"value": "$__all"}, {"value": "x"}, {"value": "y"}]},
		{"name": "window", "type": "interval", "current": {"value": "$__auto_interval_window"}},
		{"name": "loop", "type": "constant", "query": "$loop"},
		{"name": "unsaved", "current": {}}
	]}, "panels": [{"title": "P", "targets": [
		{"expr": "rate(a{j=\"$job\",k=~\"[[job_too]]\",l=~\"${all:regex}\"}[$window])"},
		{"expr": "label_replace(b{l=\"$loop\"}, \"x\", \"$1\", \"y\", \"(.*)\")"},
		{"expr": "c{u=\"$unsaved\",v=\"$unsaved\",j=~\"$job_too\"}"}
	]}]}`
	expect(t, lines(t, file, Options{}),
		`20s/6h rate(a{j="a.b",k=~"(a\\.b|c)",l=~"(x|y)"}[10m])`,
		`20s/6h label_replace(b{l="$loop"}, "x", "$1", "y", "(.*)")`,
		`panel "P": $unsaved has no saved value; give --var unsaved=VALUE`)
	expect(t, lines(t, file, Options{Variables: map[string][]string{"unsaved": {"1", "2"}, "job_too": {"d.e"}}})[2:],
		`20s/6h c{u="1",v="1",j=~"d\\.e"}`, `20s/6h c{u="2",v="2",j=~"d\\.e"}`)
}

func TestRulesAndSets(t *testing.T) {
	expect(t, lines(t, "groups:\n- {name: g, interval: 30s, rules: [{record: r, expr: sum(a)}, {alert: A, expr: b > 1}]}", Options{}), "30s/0s sum(a)", "30s/0s b > 1")
	expect(t, lines(t, "groups:\n- {name: g, rules: [{alert: A, expr: 'b >'}]}", Options{}), "error: cannot read it as a Prometheus rule file: 2:")
	expect(t, lines(t, `{"queries": [{"expr": "up", "step": 15, "range": "1h"}]}`, Options{}), "15s/1h up")
	expect(t, lines(t, `{"name": "a package.json"}`, Options{}), "error: it has neither")
}

func TestStandInsFitWhereTheirVariablesStand(t *testing.T) {
	expect(t, lines(t, `{"panels": [{"targets": [
		{"expr": "topk($n, rate(a{j=\"$job\", $filter}[$window] offset $shift))"},
		{"expr": "sum by ($group) (b_${unit}_total{$label=~\"[[host]]:.*\"})"}
	]}]}`, Options{StandIns: true}),
		`20s/6h topk(1, rate(a{j="job", filter="filter"}[5m] offset 5m))`, `20s/6h sum by (group) (b_unit_total{label=~"host:.*"})`)
}

func TestASwitchStandsForItsValue(t *testing.T) {
	const file = `{"time": {"from": "now-1h"}, "templating": {"list": [{"name": "s", "type": "switch", "current": "off"}]},
		"panels": [{"targets": [{"expr": "x{a=\"$s\"}"}]}]}`
	expect(t, lines(t, file, Options{}), `15s/1h x{a="off"}`)
}
