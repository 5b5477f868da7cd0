package recent_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/recent"
	"vouch/internal/promql/window"
)

const (
	minute = 60_000
	epoch  = 1_800_000_000_000
	plenty = 1 << 30
)

// A source counts the samples that are read from it.
type source struct {
	series [][]promql.FPoint
	read   int
}

func (s *source) Read(into []promql.Series, after []int64, through int64) error {
	for i := range into {
		into[i].Floats = append(into[i].Floats[:0], window.Within(s.series[i], after[i], through)...)
		s.read += len(into[i].Floats)
	}
	return nil
}

// counters are scraped every 6 s, for an hour on either side of the epoch.
func counters(n int) (_ *source, all []int32) {
	s := &source{series: make([][]promql.FPoint, n)}
	for i := range s.series {
		for scrape := range 1200 {
			s.series[i] = append(s.series[i], promql.FPoint{T: epoch + int64(scrape-600)*6000, F: float64(1e6 + scrape*(i%80))})
		}
		all = append(all, int32(i))
	}
	return s, all
}

var functions = []string{"", "rate", "increase", "delta", "sum_over_time", "avg_over_time", "min_over_time", "max_over_time", "irate", "deriv", "count_over_time", "changes", "resets"}

type want struct {
	function string
	use      window.Use
	series   []int32
}

// vary gives the series every form of value that a row has, and both zeros.
func (s *source) vary(rng *rand.Rand) {
	for i, points := range s.series {
		for row := range points {
			forms := []float64{points[row].F, float64(row * 207), float64(row*8399 + rng.IntN(3)), float64(rng.IntN(999)) / 100,
				rng.NormFloat64(), math.Copysign(0, rng.NormFloat64()), float64(-row), 7}
			points[row].F = forms[i%len(forms)]
		}
	}
}

func (s *source) change(rng *rand.Rand, series int, at int64) {
	points := s.series[series]
	row := window.Count(points, at)
	odd := []uint64{value.StaleNaN, value.StaleNaN, value.NormalNaN, rng.Uint64(), rng.Uint64() >> rng.IntN(64), math.Float64bits(math.Inf(1)), 0, 1 << 63}
	if rng.IntN(4) == 0 {
		s.series[series] = slices.Delete(points, row, min(len(points), row+1+rng.IntN(2)*rng.IntN(150)))
	} else if row < len(points) {
		points[row].F = math.Float64frombits(odd[rng.IntN(len(odd))])
	}
}

func randomWant(rng *rand.Rand, all []int32) want {
	w := want{function: functions[rng.IntN(1+rng.IntN(len(functions)))], series: all[rng.IntN(2)*rng.IntN(len(all)):]}
	if rng.IntN(2) == 0 {
		w.function = functions[rng.IntN(len(functions))]
	}
	w.use = window.Use{Kind: window.KindOf(w.function), Span: []int64{7001, minute, 75_000, 5 * minute, 13 * minute, 20*minute + 1}[rng.IntN(6)], Offset: []int64{0, 0, 0, 3000, minute}[rng.IntN(5)]}
	if w.function == "" {
		w.use.Span = engine.Lookback.Milliseconds()
	}
	return w
}

func FuzzAStoreGivesWhatItsSourceWould(f *testing.F) {
	for seed := range uint64(12) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		t.Parallel()
		rng := rand.New(rand.NewPCG(seed, 0))
		from, all := counters(12)
		from.vary(rng)
		var r recent.Reader
		var store recent.Store
		var wanted []want
		var version uint64
		step := []int64{5000, 15_000, 20_000}[rng.IntN(3)]
		for now := int64(epoch); now < epoch+40*minute; now += rng.Int64N(4) * step {
			if version == 0 || rng.IntN(24) == 0 {
				wanted = append(wanted[rng.IntN(len(wanted)+1):], randomWant(rng, all))
				version++
			}
			if rng.IntN(3) == 0 {
				at := now + 2*minute - rng.Int64N(130_000)*(1+rng.Int64N(12)/11)
				from.change(rng, rng.IntN(len(all)), at)
				store.Rewind(at + 1)
			}
			r.Open(&store, from, len(all))
			if store.Version() != version {
				var wants recent.Wants
				for _, w := range wanted {
					wants.Add(w.use, w.series, step)
				}
				r.Want(&wants, version)
			}
			if err := r.Advance(now, plenty); err != nil {
				t.Fatal(err)
			}
			for _, w := range wanted[rng.IntN(2):] {
				compare(t, &r, from, w, now)
			}
		}
	})
}

func compare(t *testing.T, r *recent.Reader, from *source, w want, step int64) {
	if w.use.Kind.NeedsSamples() {
		compareSamples(t, r, from, w, step)
		return
	}
	text := fmt.Sprintf("%s(x[%dms] offset %dms)", w.function, w.use.Span, w.use.Offset)
	if w.function == "" {
		text = fmt.Sprintf("x offset %dms", w.use.Offset)
	}
	var series []promql.Series
	for i, points := range from.series {
		series = append(series, promql.Series{Metric: labels.FromStrings("__name__", "x", "i", fmt.Sprint(i)), Floats: window.Within(points, step-22*minute, step)})
	}
	expr, err := engine.Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	answer, _, err := engine.Eval(context.Background(), expr, engine.Grid{Start: step, End: step}, engine.Input{Raw: engine.Memory(series)})
	if err != nil {
		t.Fatal(err)
	}
	want := map[string]string{}
	for _, s := range answer.(promql.Vector) {
		want[s.Metric.Get("i")] = fmt.Sprint(s.F)
	}
	for _, i := range w.series {
		results, got := make([]float64, len(r.Band(i))), ""
		r.Evaluate(results, i, w.use)
		if v := results[slices.Index(r.Band(i), i)]; !value.IsStaleNaN(v) {
			got = fmt.Sprint(v)
		}
		if got != want[fmt.Sprint(i)] {
			t.Fatalf("%s of series %d at %d is %q, want %q; it has %v", text, i, step, got, want[fmt.Sprint(i)], series[i].Floats)
		}
	}
}

func compareSamples(t *testing.T, r *recent.Reader, from *source, w want, step int64) {
	isMarker := func(p promql.FPoint) bool { return value.IsStaleNaN(p.F) }
	lastTwo := func(points []promql.FPoint) []promql.FPoint { return points[max(0, len(points)-2):] }
	after, through := w.use.At(step)
	for _, i := range w.series {
		got, want := r.Samples(i, w.use), window.Within(from.series[i], after, through)
		for len(want) > 0 && isMarker(want[0]) {
			want = want[1:]
		}
		if w.use.Kind == window.LastTwo {
			got, want = lastTwo(r.AppendFloats(nil, i, w.use)), lastTwo(slices.DeleteFunc(slices.Clone(want), isMarker))
		}
		if !slices.EqualFunc(got, want, func(p, q promql.FPoint) bool { return p.T == q.T && math.Float64bits(p.F) == math.Float64bits(q.F) }) {
			t.Fatalf("%+v of series %d at %d has %v, want %v", w.use, i, step, got, want)
		}
	}
}

func open(from *source, use window.Use, series []int32) (*recent.Reader, *recent.Store) {
	var wants recent.Wants
	r, store := new(recent.Reader), new(recent.Store)
	wants.Add(use, series, 15_000)
	r.Open(store, from, len(series))
	r.Want(&wants, 1)
	return r, store
}

func TestALongRateReadsEachSampleTwiceAndKeepsFewBytes(t *testing.T) {
	const steps = 80
	from, all := counters(100)
	r, store := open(from, window.Use{Kind: window.Rate, Span: 30 * minute}, all)
	for step := range int64(steps + 1) {
		if err := r.Advance(epoch+step*15_000, plenty); err != nil {
			t.Fatal(err)
		}
		if bytes := store.Bytes() / len(all); bytes > 70 {
			t.Fatalf("a series takes %d bytes at step %d", bytes, step)
		} else if step == 0 {
			from.read = 0
		}
	}
	if arrived := len(all) * steps * 15 / 6; from.read > arrived*23/10 {
		t.Errorf("%d samples were read while %d arrived", from.read, arrived)
	}
}

func TestOnlyTheSeriesThatEndsIsReadAgain(t *testing.T) {
	from, all := counters(100)
	from.series[0] = append(from.series[0][:601], promql.FPoint{T: epoch + 6000, F: window.None()})
	r, _ := open(from, window.Use{Kind: window.Rate, Span: 30 * minute}, all)
	err := r.Advance(epoch, plenty)
	from.read = 0
	if err = errors.Join(err, r.Advance(epoch+15_000, plenty)); err != nil || from.read > 2*100+300 {
		t.Errorf("%d samples were read, and the error is %v", from.read, err)
	}
}

func TestAStoreWithTooLittleRoomIsLeftEmpty(t *testing.T) {
	from, all := counters(100)
	r, store := open(from, window.Use{Kind: window.Whole, Span: 60 * minute}, all)
	if err := r.Advance(epoch, 10_000); !errors.Is(err, recent.ErrFull) || store.Bytes() > 0 {
		t.Errorf("it says %v, and keeps %d bytes", err, store.Bytes())
	}
}

func TestASourceThatHasLostItsSamplesIsAnError(t *testing.T) {
	from, all := counters(10)
	r, store := open(from, window.Use{Kind: window.Rate, Span: 30 * minute}, all)
	before := r.Advance(epoch, plenty)
	clear(from.series)
	if err := r.Advance(epoch+6*minute, plenty); before != nil || err == nil || !store.HasFailed() {
		t.Errorf("the errors are %v, and then %v", before, err)
	}
}
