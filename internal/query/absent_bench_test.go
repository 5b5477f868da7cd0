package query_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
)

// An outage is a fleet whose hosts push every 15 s, each in its own second, unless they are out.
type outage struct {
	*querytest.Rig
	out   func(host int, second int64) bool
	lossy bool    // what was not sent is lost
	sent  []int64 // by host
}

func (o *outage) run(seconds int) {
	for range seconds {
		o.Advance(time.Second)
		second := (o.Now() - epoch) / 1000
		for host := int(second % 15); host < len(o.sent); host += 15 {
			if o.out(host, second) {
				continue
			}
			points := []promql.FPoint{{T: o.Now(), F: float64(second)}}
			for t := o.Now() - 15_000; !o.lossy && o.sent[host] > 0 && t > o.sent[host]; t -= 15_000 {
				points = slices.Insert(points, 0, promql.FPoint{T: t, F: float64((t - epoch) / 1000)})
			}
			series := func(name, code string) promql.Series {
				return promql.Series{Metric: labels.FromStrings("__name__", name, "code", code, "instance", fmt.Sprint("host-", host), "region", fmt.Sprint(host%8)), Floats: points}
			}
			o.Push(series("requests_total", "200"), series("requests_total", "500"), series("load", "0"))
			o.sent[host] = o.Now()
		}
	}
}

// BenchmarkAbsent refreshes a dashboard about the whole fleet every 5 s. Run it with -benchtime 15x, and read
// µs/panel, which is the median refresh divided by its panels.
func BenchmarkAbsent(b *testing.B) {
	for _, hosts := range []int{5000, 40_000} {
		for _, absent := range []int{0, 20, 1000, 10_000} {
			for kind, out := range map[string]func(host int, second int64) bool{
				"dark": func(host int, second int64) bool { return host < absent && second > 60 },
				"gaps": func(host int, second int64) bool { return host < absent && second > 60 && second <= 90 },
				// Four times as many take turns: each misses two pushes of six, and is absent for 20 s of the 90.
				"flapping": func(host int, second int64) bool {
					return host < 4*absent && second > 45 && (second/15+int64(host/15))%6 < 2
				},
			} {
				if absent > hosts/4 || absent == 0 && kind != "dark" {
					continue
				}
				b.Run(fmt.Sprintf("hosts=%d/absent=%d/%s", hosts, absent, kind), func(b *testing.B) {
					o := &outage{querytest.New(b, 8, epoch), out, kind == "gaps", make([]int64, hosts)}
					refreshes(b, o.Rig, o.run)
				})
			}
		}
	}
}

func refreshes(b *testing.B, o *querytest.Rig, run func(seconds int)) {
	var panels []plan.Query
	for _, expr := range []string{`sum(load)`, `max by (region) (load)`, `sum by (code) (rate(requests_total[1m]))`, `sum by (region) (rate(requests_total{code="500"}[1m]))`} {
		panels = append(panels, plan.Query{Expr: expr, Step: 15 * time.Second, Range: 5 * time.Minute})
	}
	o.Declare(panels...)
	run(120)
	reply := make([]byte, 0, 1<<20)
	refresh := func(full bool) (microseconds float64, named int) {
		began, end := time.Now(), o.Now()-o.Now()%15_000
		for _, p := range panels {
			req := query.Request{Expr: p.Expr, Grid: engine.Grid{Start: end - 300_000, End: end, Step: 15_000}, Options: query.Defaults(), Encode: reply, Quiet: true}
			req.Source, req.Full = certificate.Summary, full
			a, err := o.Engine.Query(b.Context(), req)
			if err != nil {
				b.Fatal(err)
			}
			named = a.Certificate.Producers.AbsentCount
		}
		return float64(time.Since(began).Microseconds()) / float64(len(panels)), named
	}
	var first, again, full []float64
	var named int
	for b.Loop() {
		run(5)
		o.Engine.Shards(b.Context()) // The mirrors catch up.
		for _, list := range []*[]float64{&first, &again, &full} {
			var took float64
			took, named = refresh(list == &full)
			*list = append(*list, took)
		}
	}
	for unit, list := range map[string][]float64{"µs/panel": first, "µs/again": again, "µs/full": full} {
		slices.Sort(list)
		b.ReportMetric(list[len(list)/2], unit)
	}
	b.ReportMetric(float64(named), "named")
}
