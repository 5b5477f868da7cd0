package evaluate

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/rule"
	"vouch/internal/ruler/whatif"
	"vouch/internal/storage/shard"
)

func liveBytes() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // The first leaves what is in pools.
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// BenchmarkADecision goes round 1,600 rules on 100 depots of 20 hosts, in 8 shards.
func BenchmarkADecision(b *testing.B) {
	const depots, hosts = 100, 2000
	rig, rng := querytest.New(b, 8, epoch+600_000), rand.New(rand.NewPCG(1, 0))
	for host := range hosts {
		var text strings.Builder
		fmt.Fprintf(&text, "x_total{ID,code='200'} 0+%dx40\nx_total{ID,code='500'} 0+%dx40\ng{ID,queue='a'} %[1]dx40\ng{ID,queue='b'} %dx40", rng.IntN(1000), rng.IntN(10))
		for i, bound := range []string{"0.1", "0.5", "1", "2", "5", "+Inf"} {
			fmt.Fprintf(&text, "\nh_bucket{ID,le='%s'} 0+%dx40", bound, 95+i)
		}
		rig.Push(querytest.Series(b, epoch, 15*time.Second, strings.ReplaceAll(text.String(), "ID", fmt.Sprintf("instance='%d',depot='%d'", host, host%depots)))...)
	}
	var queries []plan.Query
	for i := range 16 * depots {
		expr := []string{
			`sum(rate(x_total{ID,code=~"5.."}[W])) / sum(rate(x_total{ID}[W])) > 0.009 * L`, `histogram_quantile(0.99, sum by (le) (rate(h_bucket{ID}[W]))) > 3 * L`,
			`sum by (queue) (avg_over_time(g{ID}[W])) > 10000 * L`, `max by (instance) (max_over_time(g{ID}[W])) > 980 * L`,
		}[i/4%4]
		expr = strings.NewReplacer("ID", fmt.Sprintf(`depot="%d"`, i/16), "W", []string{"1m", "5m"}[i/2%2], "L", fmt.Sprint(1+i%2)).Replace(expr)
		queries = append(queries, plan.Query{Expr: expr, Step: 15 * time.Second, Range: time.Minute})
	}
	rig.Declare(queries...)
	p, readers := plan.Build(1, queries, querytest.Label, nil), rig.Readers()
	engine := whatif.New(query.New(query.Config{ // The rig's own would read through mirrors.
		ProducerLabel: querytest.Label, Budget: rig.Budget, Plan: func() *plan.Plan { return p },
		Shards: func(context.Context) ([]shard.Reader, error) { return readers, nil },
		Now:    func() time.Time { return time.UnixMilli(rig.Now()) },
	}))
	var tasks []Task
	before, began := liveBytes(), time.Now()
	for _, q := range queries {
		watch, err := engine.Watch(readers, q.Expr)
		if err != nil {
			b.Fatal(err)
		}
		tasks = append(tasks, Task{Rule: &rule.Rule{Spec: &rule.Spec{Name: "A", Expr: q.Expr}, Group: &rule.Group{Interval: 15_000}}, Watch: watch})
	}
	prepared := time.Since(began)
	e, s := New(engine, query.Defaults(), ""), &alert.State{Last: rig.Now() - 15_000}
	for i := 0; b.Loop(); i++ {
		if _, err := e.Advance(b.Context(), &tasks[i%len(tasks)], s, certificate.Summary, rig.Now()); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric((liveBytes()-before)/float64(len(tasks)), "B/rule")
	b.ReportMetric(float64(prepared.Microseconds())/float64(len(tasks)), "µs-to-prepare")
	runtime.KeepAlive([]any{tasks, e})
}
