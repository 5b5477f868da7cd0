package recent_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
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
	lags   []int64 // if not nil, series i has come only up to lags[i%len(lags)]
	read   int
}

func (s *source) Read(into []promql.Series, after []int64, through int64) error {
	for i := range into {
		into[i].Floats = append(into[i].Floats[:0], window.Within(s.arrived(i), after[i], through)...)
		s.read += len(into[i].Floats)
	}
	return nil
}

func (s *source) arrived(i int) []promql.FPoint {
	if s.lags == nil {
		return s.series[i]
	}
	return s.series[i][:window.Count(s.series[i], s.lags[i%len(s.lags)])]
}

// arrive has one queue in so many catch up by some way.
func (s *source) arrive(rng *rand.Rand, store *recent.Store, now int64, oneIn int) {
	for queue, had := range s.lags {
		if rng.IntN(oneIn) == 0 {
			s.lags[queue] += rng.Int64N(now - had + 1)
			store.Rewind(had + 1)
		}
	}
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
	every    int64 // so many of the store's steps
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

func (s *source) insert(rng *rand.Rand, series int, at int64) {
	if row := window.Count(s.series[series], at); row == window.Count(s.series[series], at-1) {
		s.series[series] = slices.Insert(s.series[series], row, promql.FPoint{T: at, F: []float64{window.None(), 5}[rng.IntN(2)]})
	}
}

func randomWant(rng *rand.Rand, all []int32) want {
	w := want{function: functions[rng.IntN(1+rng.IntN(len(functions)))], series: all[rng.IntN(2)*rng.IntN(len(all)):], every: 1 + rng.Int64N(2)*rng.Int64N(4)}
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
		if seed%2 == 1 {
			from.lags = []int64{epoch, epoch, epoch}
		}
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
				at := now + 2*minute - rng.Int64N(150_000)*(1+rng.Int64N(12)/11*rng.Int64N(6))
				series := rng.IntN(len(all))
				if at > now {
					from.change(rng, series, at)
				} else {
					from.insert(rng, series, at)
					store.Rewind(at)
				}
			}
			if from.lags != nil {
				from.arrive(rng, &store, now, 3)
			}
			r.Open(&store, from, len(all))
			if store.Version() != version {
				var wants recent.Wants
				for _, w := range wanted {
					wants.Add(w.use, w.series, w.every*step)
				}
				r.Want(&wants, version)
			}
			if err := r.Advance(now, plenty); err != nil {
				t.Fatal(err)
			}
			for _, w := range wanted[rng.IntN(2):] {
				if now%(w.every*step) == 0 {
					compare(t, &r, from, w, now)
				}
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
	for i := range from.series {
		series = append(series, promql.Series{Metric: labels.FromStrings("__name__", "x", "i", fmt.Sprint(i)), Floats: window.Within(from.arrived(i), step-22*minute, step)})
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
		got, want := r.Samples(i, w.use), window.Within(from.arrived(int(i)), after, through)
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
	if arrived := len(all) * steps * 15 / 6; from.read > arrived*21/10 {
		t.Errorf("%d samples were read while %d arrived", from.read, arrived)
	}
}

func TestAFinerGridHasOnlyItsOwnSeriesReadAgain(t *testing.T) {
	from, all := counters(100)
	use := window.Use{Kind: window.Rate, Span: 5 * minute}
	r, _ := open(from, use, all)
	err := r.Advance(epoch, plenty)
	var wants recent.Wants
	wants.Add(use, all, 15_000)
	wants.Add(window.Use{Kind: window.Rate, Span: 40_000}, all[:1], 5000)
	r.Want(&wants, 2)
	from.read = 0
	if err = errors.Join(err, r.Advance(epoch+5000, plenty)); err != nil || from.read > 100+5*minute/6000 {
		t.Errorf("%d samples were read, and the error is %v", from.read, err)
	}
}

func TestNothingIsReadAgainWhenASeriesEnds(t *testing.T) {
	from, all := counters(100)
	from.series[0] = append(from.series[0][:601], promql.FPoint{T: epoch + 6000, F: window.None()})
	r, _ := open(from, window.Use{Kind: window.Rate, Span: 30 * minute}, all)
	err := r.Advance(epoch, plenty)
	from.read = 0
	if err = errors.Join(err, r.Advance(epoch+15_000, plenty)); err != nil || from.read > 2*100 {
		t.Errorf("%d samples were read, and the error is %v", from.read, err)
	}
}

func TestABacklogInSeveralQueuesDoesNotHaveWindowsReadAgain(t *testing.T) {
	const steps = 60
	rng := rand.New(rand.NewPCG(1, 0))
	from, all := counters(100)
	from.lags = slices.Repeat([]int64{epoch - 90_000}, 7)
	r, store := open(from, window.Use{Kind: window.Rate, Span: 10 * minute}, all)
	for now := int64(epoch); now < epoch+steps*15_000; now += 15_000 {
		from.arrive(rng, store, now-90_000, 1)
		if err := r.Advance(now, plenty); err != nil {
			t.Fatal(err)
		}
	}
	if windows := steps * len(all) * 100; from.read > windows/8 {
		t.Errorf("%d samples were read, of %d in the windows", from.read, windows)
	}
}

func TestAStoreWithTooLittleRoomIsLeftEmpty(t *testing.T) {
	from, all := counters(100)
	r, store := open(from, window.Use{Kind: window.Whole, Span: 60 * minute}, all)
	if err := r.Advance(epoch, 10_000); !errors.Is(err, recent.ErrFull) || store.Bytes() > 0 {
		t.Errorf("it says %v, and keeps %d bytes", err, store.Bytes())
	}
}

// A program turns the panic into an error. Any result would be that of another series or window.
func TestAskingForWhatWasNeverKeptPanics(t *testing.T) {
	from, all := counters(10)
	kept := window.Use{Kind: window.Rate, Span: 10 * minute, Offset: minute}
	var wants recent.Wants
	var r recent.Reader
	wants.Add(kept, all[:1], 15_000)
	r.Open(new(recent.Store), from, len(all))
	r.Want(&wants, 1)
	if err := r.Advance(epoch, plenty); err != nil {
		t.Fatal(err)
	}
	compare(t, &r, from, want{"rate", kept, all[:1], 1}, epoch)
	f := func(name string, series int32, use window.Use) {
		for way, read := range map[string]func(){
			"Evaluate": func() { r.Evaluate(make([]float64, len(all)), series, use) },
			"Samples":  func() { r.Samples(series, use) },
		} {
			t.Run(name+"/"+way, func(t *testing.T) {
				defer func() {
					if got := fmt.Sprint(recover()); !strings.Contains(got, "not kept") {
						t.Errorf("the panic is %s", got)
					}
				}()
				read()
			})
		}
	}
	f("another series", 1, kept)
	f("another use", 0, window.Use{Kind: window.Instant, Span: kept.Span, Offset: kept.Offset})
	f("a longer window", 0, window.Use{Kind: kept.Kind, Span: 20 * minute, Offset: kept.Offset})
	f("a later time", 0, window.Use{Kind: kept.Kind, Span: kept.Span})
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

// The queue has no row for the scrape just before the marker.
func TestALateSampleAfterAStaleMarkerIsNotTakenForOneThatWasNotQueued(t *testing.T) {
	from := &source{series: [][]promql.FPoint{{{T: epoch - 59_000, F: 1}, {T: epoch - 55_000, F: 2}, {T: epoch - 50_000, F: window.None()}, {T: epoch, F: 4}}}}
	w := want{"increase", window.Use{Kind: window.Increase, Span: 5 * minute}, []int32{0}, 1}
	r, store := open(from, w.use, w.series)
	err := r.Advance(epoch, plenty)
	from.series[0] = slices.Insert(from.series[0], 3, promql.FPoint{T: epoch - 20_000, F: 9})
	store.Rewind(epoch - 20_000)
	if err = errors.Join(err, r.Advance(epoch, plenty)); err != nil {
		t.Fatal(err)
	}
	compare(t, r, from, w, epoch)
}
