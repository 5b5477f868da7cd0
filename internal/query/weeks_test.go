package query_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query/querytest"
)

// Had each of these series lived through the whole window, there would be billions of samples.
func TestAQuerysCostIsThatOfTheSeriesThatWereAlive(t *testing.T) {
	const span = 20 * 3600_000
	r := querytest.New(t, 1, epoch)
	var all []promql.Series
	for i := range int64(12_000) {
		born := epoch - span + i*span/12_000
		all = append(all, promql.Series{Metric: labels.FromStrings("__name__", "x", "instance", "a", "pod", fmt.Sprint(i)),
			Floats: []promql.FPoint{{T: born, F: 1}, {T: born + 100, F: 1}, {T: born + 200, F: 1}}})
	}
	r.Push(all...)
	expr, _ := engine.Parse("sum(quantile_over_time(0.5, x[20h]))")
	samples, points := engine.Work(expr, querytest.At(epoch), engine.Input{}, r.Shards[0].CountSeries(t.Context()), 100)
	if samples < 35_000 || samples > 37_000 || points > 12_000 {
		t.Errorf("the estimate is %d samples and %d points, and there are 36,000 and 12,000", samples, points)
	}
}

// Each host's pod is replaced every nine hours, so the roster has forgotten most of them.
func TestAFirstZoomOutLeavesSummariesWithTheSeriesThatHaveEnded(t *testing.T) {
	const hour, days = 60 * minute, 4
	r := querytest.New(t, 1, epoch)
	for from := int64(epoch); from < epoch+days*24*hour; from += 9 * hour {
		r.Jump(from + 9*hour)
		for _, host := range []string{"a", "b", "c"} {
			for worker := range 6 {
				s := promql.Series{Metric: labels.FromStrings("__name__", "x_total", "instance", host, "pod", fmt.Sprint(from), "worker", fmt.Sprint(worker))}
				for t := from + 15_000; t <= from+9*hour; t += 15_000 {
					s.Floats = append(s.Floats, promql.FPoint{T: t, F: float64((t - from) / 1000 * (t - from) / hour)})
				}
				r.Push(promql.Series{Metric: labels.FromStrings("__name__", "up", "instance", host), Floats: s.Floats})
				s.Floats[len(s.Floats)-1].F = math.Float64frombits(value.StaleNaN)
				r.Push(s)
			}
		}
		r.Advance(2 * time.Minute)
	}
	if n := r.Shards[0].Roster().Catalog("a"); n != nil && n.Names().Len() > 6*6 {
		t.Fatalf("the roster still has %d series of a host", n.Names().Len())
	}
	r.Declare()
	const step = 30 * minute
	g := engine.Grid{Start: epoch - epoch%step + step, End: epoch - epoch%step + days*24*hour, Step: step}
	for _, expr := range []string{`sum by (worker) (rate(x_total[35m]))`, `max(max_over_time(x_total[1m]))`, `sum(x_total)`} {
		got, err := r.Ask(expr, g, querytest.MinCoverage(0))
		want, wantErr := r.Ask(expr, g, querytest.MinCoverage(0), querytest.From(certificate.Exact))
		if err != nil || wantErr != nil {
			t.Fatal(expr, err, wantErr)
		}
		m := engine.ToMatrix(got.Value)
		if got.Certificate.Source != certificate.Summary || len(m[0].Floats) < g.Len()-12 || got.Value.String() != want.Value.String() {
			t.Errorf("%s: %d points from %s, %+v", expr, len(m[0].Floats), got.Certificate.Source, got.Certificate.Checks)
		}
	}
}
