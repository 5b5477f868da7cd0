package query_test

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/sched/meter"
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

func TestAQueryThatCouldNeverHoldItsPointsIsRefusedByItsEstimate(t *testing.T) {
	g := engine.Grid{Start: epoch - 10_015_000, End: epoch - 15_000, Step: 1000}
	r := querytest.New(t, 1, epoch)
	var all []promql.Series
	for i := range 12_000 {
		all = append(all, promql.Series{Metric: labels.FromStrings("__name__", "x", "instance", "a", "n", fmt.Sprint(i)), Floats: []promql.FPoint{{T: g.Start, F: 1}, {T: epoch, F: 1}}})
	}
	r.Push(all...)
	for expr, refused := range map[string]bool{"quantile(0.5, x)": true, "max(x)": false} {
		_, err := r.Ask(expr, g, querytest.From(certificate.Exact), querytest.MinCoverage(0))
		if errors.Is(err, meter.ErrLimit) != refused || !refused && err != nil {
			t.Errorf("%s: %v", expr, err)
		}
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
	r.HoldViews()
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

func TestAGapThatIsForgottenLiesBeyondTheHorizon(t *testing.T) {
	const expr, day = `sum(count_over_time(x[1m]))`, 24 * 60 * minute
	r := querytest.New(t, 1, epoch)
	r.Limits.Keep = 24 * time.Hour
	r.Advance(10 * time.Minute)
	r.Push(querytest.Series(t, epoch, 30*time.Second, `x{instance="a"} 1+0x19 stale
		x{instance="b"} 1+0x5 _x8 1+0x5 stale`)...)
	check := func(when string) {
		t.Helper()
		answer, err := r.Ask(expr, querytest.At(epoch+5*minute), querytest.MinCoverage(0))
		if err != nil {
			t.Fatal(when, err)
		} else if !answer.BeyondRetention && answer.Certificate.Producers.AbsentCount == 0 {
			t.Errorf("%s, %v is clean", when, answer.Value)
		}
	}
	r.Advance(time.Minute)
	check("at first")
	r.Jump(epoch + 3*day) // No file of samples is old yet, since none is newer.
	r.Advance(5 * time.Minute)
	check("after three days")
	r.Limits.Keep = 15 * 24 * time.Hour
	r.Restart()
	r.Advance(time.Minute)
	check("with a longer retention")
}

// Each day has twenty pods of its own, each a producer, and samples are kept for a day.
func TestProducersThatHaveLeftMakeRoomForNewOnes(t *testing.T) {
	const expr, day = `sum by (instance) (count_over_time(x[1m]))`, 24 * 60 * minute
	r := querytest.New(t, 2, epoch)
	r.Limits.Keep = 24 * time.Hour
	r.Declare(plan.Query{Expr: expr})
	for d := range int64(20) {
		r.Jump(epoch + d*day)
		r.Advance(3 * time.Minute)
		var want []string
		for pod := range 20 {
			name := fmt.Sprint("pod-", d%13, "-", pod) // Some names come back.
			want = append(want, name)
			r.Push(querytest.Series(t, r.Now()-minute, 15*time.Second, fmt.Sprintf(`x{instance=%q} 1 1 1 1 stale`, name))...)
		}
		at := r.Now() - r.Now()%15_000
		r.Advance(time.Minute)
		for _, source := range []certificate.Source{certificate.Summary, certificate.Exact} {
			answer, err := r.Ask(expr, querytest.At(at), querytest.From(source))
			if err != nil {
				t.Fatal(d, err)
			}
			var got []string
			for _, s := range engine.ToMatrix(answer.Value) {
				got = append(got, s.Metric.Get("instance"))
			}
			if !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) || answer.Certificate.Producers.AbsentCount > 0 {
				t.Fatalf("on day %d, %s has %v, with %+v", d, source, got, answer.Certificate.Producers)
			}
		}
		if d%7 == 6 {
			r.Restart()
		}
	}
	if n := len(r.Shards[0].WorkingRoster().Producers()) + len(r.Shards[1].WorkingRoster().Producers()); n > 6*20 {
		t.Errorf("the rosters have %d producers", n)
	}
}

func TestAViewOfLastTuesdayFillsOnlyWhatIsAskedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLearner(t)
		l.Limits.Late = 7 * 24 * time.Hour
		l.wait()
		then := l.Now() - l.Now()%minute - 6*24*60*minute
		l.Push(querytest.Series(t, then-5*minute, time.Minute, `x{instance="a"} 1 2 3 4 5 stale`)...)
		var answer *query.Answer
		for range 4 {
			answer, _ = l.Ask("sum(x)", engine.Grid{Start: then - 10*minute, End: then - minute, Step: 15_000}, querytest.From(certificate.Summary))
			l.wait()
		}
		if answer.Certificate.Source != certificate.Summary || len(engine.ToMatrix(answer.Value)) != 1 {
			t.Fatalf("it gives %v, %+v", answer.Value, answer.Certificate)
		}
		for _, s := range l.Shards {
			if status := s.Status(); status.Backfilling || status.Bytes > 10_000 {
				t.Errorf("a shard has %+v", status)
			}
		}
	})
}
