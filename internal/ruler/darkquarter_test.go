package ruler

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/pprof"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/query/querytest"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/evaluate"
)

// teamShapes are the kinds of rule that teams have. Those that end in Firing are true all along.
var teamShapes = [][2]string{
	{"Ratio", `sum by (op) (rate(calls_total{SERVICE,result="error"}[5m])) / sum by (op) (rate(calls_total{SERVICE}[5m])) > 0.5`},
	{"RatioFiring", `sum by (region) (rate(calls_total{SERVICE,result="error"}[1m])) / sum by (region) (rate(calls_total{SERVICE}[1m])) > 0.001`},
	{"LowRate", `avg by (region) (rate(calls_total{SERVICE,result="ok"}[2m])) < 2`},
	{"Drop", `sum(rate(calls_total{SERVICE}[1m])) < 0.8 * sum(rate(calls_total{SERVICE}[1m] offset 5m))`},
	{"Max", `max by (op) (backlog{SERVICE}) > 2000`},
	{"MaxFiring", `max(backlog{SERVICE,op="1"}) > 500`},
	{"Mean", `avg by (op) (backlog{SERVICE}) > 2000`},
	{"Window", `min_over_time(backlog{SERVICE}[2m]) > 2000`},
	{"WindowFiring", `min_over_time(backlog{SERVICE,op="2"}[2m]) > 900`},
	{"Absent", `absent(backlog{SERVICE} > 1)`},
	{"Fewer", `count(up{SERVICE}) < 0.5 * count(up{SERVICE} offset 5m)`},
	{"Down", `up{SERVICE} == 0`},
}

// BenchmarkADarkQuarter gives the µs of a decision on a team of 350 hosts, before two of eight regions go dark, in the minute
// in which they do, and in the three after that. With -v it has those of each shape. A profile has the label `phase`.
func BenchmarkADarkQuarter(b *testing.B) {
	const services, hosts = 6, 2100
	phases := []struct {
		name  string
		steps int
	}{{"warm", 28}, {"calm", 8}, {"going", 4}, {"dark", 12}}
	for b.Loop() {
		d := deskOn(b, querytest.New(b, 8, epoch))
		var rules []string
		for _, shape := range teamShapes {
			for i := range services {
				rules = append(rules, fmt.Sprintf("{alert: %s, expr: '%s', labels: {n: '%d'}}", shape[0], strings.ReplaceAll(shape[1], "SERVICE", fmt.Sprintf(`service="s%d"`, i)), i))
			}
		}
		rng, round := rand.New(rand.NewPCG(1, 1)), 0
		for _, phase := range phases {
			took := map[string]time.Duration{}
			for range phase.steps {
				d.Advance(15 * time.Second)
				if round++; round == 24 {
					d.load("f", "groups: [{name: g, interval: 15s, rules: ["+strings.Join(rules, ",")+"]}]")
				}
				for i := range hosts {
					if i%8 > 1 || phase.name == "warm" || phase.name == "calm" {
						d.Push(teamScrape(rng, i, i/(hosts/services), round, d.Now())...)
					}
				}
				d.Backfill()
				if round >= 24 {
					runtime.GC() // That of the pushes is not to fall on some rule.
					d.timeSteps(phase.name, took)
				}
			}
			var all time.Duration
			line := []any{phase.name}
			for _, shape := range teamShapes {
				all += took[shape[0]]
				line = append(line, shape[0], took[shape[0]].Microseconds()/int64(services*phase.steps))
			}
			if phase.name != "warm" {
				b.Log(line...)
				b.ReportMetric(float64(all.Microseconds())/float64(len(rules)*phase.steps), phase.name+"-µs")
			}
		}
	}
}

func teamScrape(rng *rand.Rand, host, service, round int, now int64) (all []promql.Series) {
	add := func(v float64, pairs ...string) {
		l := labels.FromStrings(append(pairs, "instance", fmt.Sprint("h", host), "service", fmt.Sprint("s", service), "region", fmt.Sprint("r", host%8))...)
		all = append(all, promql.Series{Metric: l, Floats: []promql.FPoint{{T: now, F: v}}})
	}
	add(1, "__name__", "up")
	for op := range 4 {
		add(float64(90*round+rng.IntN(30)), "__name__", "calls_total", "op", fmt.Sprint(op), "result", "ok")
		add(float64(round), "__name__", "calls_total", "op", fmt.Sprint(op), "result", "error")
		add(float64((host*7919+op*131)%1000+rng.IntN(10)), "__name__", "backlog", "op", fmt.Sprint(op))
	}
	return all
}

// timeSteps decides every step that is complete, and adds the processor's time for that by the rule's name. The rules of a name run
// side by side, as a server's do, so that they share their requests to other shards.
func (d *desk) timeSteps(phase string, took map[string]time.Duration) {
	for _, shape := range teamShapes {
		var due []*slot
		for _, r := range d.rules.Load().Rules {
			if r.Name == shape[0] && d.complete(d.slot(r)) {
				due = append(due, d.slot(r))
			}
		}
		began := processorTime()
		var wg sync.WaitGroup
		for _, s := range due {
			wg.Go(func() {
				pprof.Do(d.t.Context(), pprof.Labels("phase", phase, "shape", shape[0]), func(ctx context.Context) {
					var err error
					if s.decisions, err = d.evaluator.Advance(ctx, &s.task, d.state(s.rule.ID), certificate.Summary, d.Now()); errors.Is(err, evaluate.ErrNeedsExact) {
						s.decisions, err = d.evaluator.Advance(ctx, &s.task, d.state(s.rule.ID), certificate.Auto, d.Now())
					}
					must(0, err)
				})
			})
		}
		wg.Wait()
		took[shape[0]] += processorTime() - began
		for _, s := range due {
			d.record(alert.Record{Decisions: s.decisions})
		}
	}
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
