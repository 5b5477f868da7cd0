package query_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/wire/refusal"
)

// A drainingFleet has the bad day's hosts, with three series each. Those of the first region go dark, and then send one series at a time.
type drainingFleet struct {
	*querytest.Rig
	next [][3]int64 // by host and series, the time of the first unsent sample
}

const fleetHosts, regionHosts, fleetServices = 40_000, 7100, 20

func (f *drainingFleet) take(host, series int) promql.Series {
	name, t := []string{"requests_total", "requests_total", "up"}[series], f.next[host][series]
	f.next[host][series] += step
	return promql.Series{Floats: []promql.FPoint{{T: t, F: float64((t - epoch) * int64(host+1))}}, Metric: labels.FromStrings("__name__", name,
		"code", fmt.Sprint(series), "instance", fmt.Sprint("host-", host), "region", fmt.Sprint(host/regionHosts), "service", fmt.Sprint(host%fleetServices))}
}

// second has each host from a first on send the scrape that is due, and the writers do what they would.
func (f *drainingFleet) second(b *testing.B, first int) {
	f.Advance(time.Second)
	for host := first; host < fleetHosts; host++ {
		if f.next[host][0] <= f.Now() {
			f.Push(f.take(host, 0), f.take(host, 1), f.take(host, 2))
		}
	}
	for _, s := range f.Shards {
		err := s.Summaries().NewSteps().Run(b.Context())
		if err == nil && s.Summaries().RoundIsDue() {
			err = s.Summaries().Round().Run(b.Context())
		}
		if err != nil {
			b.Fatal(err)
		}
	}
}

// BenchmarkADrain has each of the judge's kinds of panel refreshed once a second, in calm, with a region dark, and while that sends its
// backlog at three times its usual rate. Run it with -benchtime 1x, and read the mean microseconds of a refresh.
func BenchmarkADrain(b *testing.B) {
	kinds := map[string]string{
		"total":    `sum by (code) (rate(requests_total{service="$"}[1m]))`,
		"byRegion": `sum by (region) (rate(requests_total{service="$"}[5m]))`,
		"topHosts": `topk(5, sum by (instance) (rate(requests_total{service="$"}[5m])))`,
		"fleet":    `topk(15, sum by (service) (increase(requests_total{code="1"}[4m])))`,
	}
	kindOf := map[string]string{}
	var panels []plan.Query
	for kind, text := range kinds {
		for service := range 4 {
			expr := strings.ReplaceAll(text, "$", fmt.Sprint(service))
			if kindOf[expr] == "" {
				kindOf[expr], panels = kind, append(panels, plan.Query{Expr: expr, Step: millis(step), Range: 5 * time.Minute})
			}
		}
	}
	for b.Loop() {
		f := &drainingFleet{querytest.New(b, 16, epoch), make([][3]int64, fleetHosts)}
		for host := range f.next {
			t := epoch + 1000*int64(1+host%15)
			f.next[host] = [3]int64{t, t, t}
		}
		f.Declare(panels...)
		play := func(phase string, seconds int, pass func(second int)) {
			took, asked := map[string]time.Duration{}, map[string]int{}
			for second := range seconds {
				pass(second)
				if _, err := f.Engine.Shards(b.Context()); err != nil { // The mirrors catch up.
					b.Fatal(err)
				}
				for _, p := range panels {
					kind, spent := kindOf[p.Expr], f.refresh(b, p.Expr)
					if second >= seconds-30 {
						took[kind], asked[kind] = took[kind]+spent, asked[kind]+1
					}
				}
			}
			for kind := range kinds {
				b.ReportMetric(float64(took[kind].Microseconds())/float64(asked[kind]), phase+"-"+kind)
			}
		}
		play("calm", 60, func(int) { f.second(b, 0) })
		play("dark", 90, func(int) { f.second(b, regionHosts) })
		play("drain", 30, func(second int) {
			f.second(b, regionHosts)
			for piece := range 3 * regionHosts {
				if (piece+second)%5 == 0 {
					f.Push(f.take(piece/3, piece%3))
				}
			}
		})
	}
}

func (f *drainingFleet) refresh(b *testing.B, expr string) time.Duration {
	end := f.Now() - f.Now()%step
	req := query.Request{Expr: expr, Grid: engine.Grid{Start: end - 4*minute, End: end, Step: step}, Options: query.Defaults(), Encode: []byte{}}
	req.Source = certificate.Summary
	if strings.HasPrefix(expr, "topk") {
		req.Grid = querytest.At(end)
	}
	began := time.Now()
	_, err := f.Engine.Query(b.Context(), req)
	if refused, _ := errors.AsType[*refusal.Error](err); err != nil && f.Now() > epoch+30_000 && (refused == nil || refused.Reason != refusal.Incomplete) {
		b.Fatal(expr, err)
	}
	return time.Since(began)
}
