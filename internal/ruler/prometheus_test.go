package ruler

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query/querytest"
)

const sameRules = `
groups:
  - name: everything
    labels: {team: freight}
    rules:
      - {record: "depot_code:rate", expr: "sum by (depot, code) (rate(requests_total[1m]))"}
      - {record: "depot:rate", expr: "sum by (depot) (depot_code:rate)", labels: {kind: all}}
      - {record: "depot:rate", expr: 'sum by (depot) (depot_code:rate{code="500"})', labels: {kind: bad}}
      - {record: "depot:ratio", expr: 'depot:rate{kind="bad"} / ignoring (kind) depot:rate{kind="all"}'}
      - {record: "busiest", expr: "topk(2, load)", labels: {price: $1}}
      - {record: "shelf:load", expr: 'label_replace(load, "shelf", "$1", "instance", "/(.).*")'}
      - {record: "either", expr: '(load > 50) or on (depot) sum by (depot) (up)'}
      - {record: "hosts", expr: "scalar(count(up))"}
      - alert: Failing
        expr: depot:ratio > 0.3
        for: 45s
        annotations: {summary: '{{ $labels.depot }} fails {{ $value | printf "%.3f" }} of {{ query "hosts" | first | value }}'}
      - {alert: Sticky, expr: "load > 70", for: 20s, keep_firing_for: 40s}
      - {alert: Graded, expr: "max by (depot) (load) > 50", labels: {grade: '{{ if gt $value 80.0 }}high{{ else }}low{{ end }}'}}
      - {alert: Median, expr: "quantile by (depot) (0.5, load) > 50", keep_firing_for: 15s}
      - {alert: Trend, expr: 'avg_over_time(depot:ratio{depot!="d0"}[1m]) > 0.3', for: 15s}
      - {alert: Calm, expr: 'absent(depot:ratio{depot="d1"} > 0.35)', for: 30s}
      - {alert: Scalar, expr: "scalar(max(load))", for: 1m}
      - {alert: Escalated, expr: 'ALERTS{alertname="Failing", alertstate="firing"}', for: 30s}
`

// healthy runs both engines on a fleet with no faults, and calls check after every step.
func healthy(t *testing.T, seed uint64, check func(*desk, *reference)) (*desk, *reference) {
	d, p, hosts, rng := newDesk(t, epoch), newReference(t), newHosts(3, 4), rand.New(rand.NewPCG(seed, 0))
	const warm = epoch + 60_000
	for d.Now() < epoch+20*60_000 {
		d.Advance(time.Second)
		for _, h := range hosts {
			if rng.IntN(40) == 0 {
				h.load = 100 * rng.Float64()
			}
			if rng.IntN(2000) == 0 {
				h.good, h.bad = 0, 0
			}
			series := h.scrape(d.Now(), 100*rng.Float64(), h.load/2*rng.Float64()*2)
			d.Push(series...)
			p.push(series...)
		}
		if d.Now() == warm-1000 {
			d.load("rules", sameRules)
			p.load(sameRules)
		}
		d.catchUp()
		p.tick(d.Now())
		if d.Now() >= warm && d.Now()%15_000 == 0 {
			check(d, p)
		}
	}
	return d, p
}

func TestAlertsAreThoseOfPrometheusAtEveryStep(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		seen, compared := map[string]bool{}, 0
		d, _ := healthy(t, seed, func(d *desk, p *reference) {
			for _, theirs := range p.groups[0].AlertingRules() {
				var got, want []string
				for _, a := range theirs.ActiveAlerts() {
					want = append(want, fmt.Sprint(a.Labels, a.Annotations, a.State, a.ActiveAt.UnixMilli()))
				}
				_, s := d.named(theirs.Name())
				for _, a := range s.Alerts {
					got = append(got, fmt.Sprint(a.Labels, " ", a.Annotations, " ", a.Phase(), " ", a.ActiveAt))
					seen[theirs.Name()] = seen[theirs.Name()] || a.FiredAt != 0
				}
				slices.Sort(got)
				slices.Sort(want)
				// Prometheus lets a trend see only what it has recorded, and a recording has history at once.
				if young := theirs.Name() == "Trend" && d.Now() < epoch+3*60_000; s.Last != d.Now() || !young && !slices.Equal(got, want) {
					t.Fatalf("seed %d, at %d, decided to %d:\ngot  %q\nwant %q", seed, d.Now()-epoch, s.Last-epoch, got, want)
				}
				compared += len(got)
			}
		})
		for name, fired := range seen {
			if !fired || len(seen) != 8 {
				t.Errorf("seed %d: %s was not put to the test: %v", seed, name, seen)
			}
		}
		t.Logf("seed %d: %d alert states compared, %d notifications, %d steps from exact data", seed, compared, len(d.told), d.exact)
	}
}

func TestViewsAreWhatPrometheusRecords(t *testing.T) {
	t.Parallel()
	d, p := healthy(t, 0, func(*desk, *reference) {})
	g := engine.Grid{Start: d.Now() - 10*60_000, End: d.Now(), Step: 15_000}
	for _, expr := range []string{
		`depot:ratio`, `depot:rate`, `depot:rate{kind="bad", depot=~"d[01]"}`, `hosts`, `sum(depot_code:rate) / 2`,
		`depot:rate{kind="none"} or vector(7)`, `depot:rate{code=""}`, `depot:rate{code="200"} or vector(7)`,
		`busiest`, `busiest{depot="d1"}`, `busiest{depot!="d1", instance!~"/0.*"}`, `shelf:load{shelf="1", depot="d2"}`,
		`either{depot="d0"}`, `either{instance=""}`, `either{instance=~"/1.+"}`,
		`depot:ratio offset 2m`, `depot:ratio offset 20s`, `deriv(depot:rate{kind="all"}[2m] offset 1m)`, `count_over_time(hosts[1m])`,
		`max_over_time(depot:ratio[3m:30s])`, `absent(depot:rate{depot="d9", kind=~"all"})`, `absent_over_time(hosts{depot="d9"}[1m])`,
		`ALERTS{alertname!="Trend"}`, `count_over_time(ALERTS{alertname="Sticky"}[2m])`,
	} {
		q := must(p.engine.NewRangeQuery(t.Context(), p.db, nil, expr, time.UnixMilli(g.Start), time.UnixMilli(g.End), 15*time.Second))
		want := querytest.Flatten(must(q.Exec(t.Context()).Matrix()))
		got := querytest.Flatten(must(d.Ask(expr, g)).Value)
		if wrong := got.Differences(want, 1e-9); len(wrong) > 0 || len(want) == 0 {
			t.Errorf("%s: %d of %d points differ: %v", expr, len(wrong), len(want), wrong[:min(len(wrong), 3)])
		}
	}
}

func TestAViewHasHistoryAndTakesLateSamples(t *testing.T) {
	d := newDesk(t, epoch+20*60_000)
	d.Push(querytest.Series(t, epoch, time.Minute, `x{instance="a"} 1x20`+"\n"+`x{instance="b"} 2x4 _ 2x14`)...)
	d.load("rules", "groups: [{name: g, rules: [{record: total, expr: sum(x)}, {record: twice, expr: 2 * total}]}]")
	expect := func(want float64) {
		t.Helper()
		if got := must(d.Ask("twice", querytest.At(epoch+5*60_000), querytest.From(certificate.Summary))).Value.(promql.Vector); got[0].F != want {
			t.Errorf("got %v, want %v", got, want)
		}
	}
	expect(6)
	d.Push(querytest.Series(t, epoch+5*60_000, time.Minute, `x{instance="b"} 10`)...)
	expect(22)

	all := must(d.Engine.Lookup(t.Context(), nil, 0, d.Now()))
	q := must(all.Querier(0, d.Now()))
	defer q.Close()
	if names, _, err := q.LabelValues(t.Context(), model.MetricNameLabel, nil); err != nil || !strings.Contains(strings.Join(names, " "), "ALERTS total twice") {
		t.Errorf("completion offers %q, %v", names, err)
	}
}
