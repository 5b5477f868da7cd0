package column_test

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/column"
	"vouch/internal/promql/summary"
	"vouch/internal/promql/window"
)

const (
	minute = 60_000
	epoch  = 1_800_000_000_000
	plenty = 1 << 30
)

var uses = []column.Use{column.Newest, column.Rising, column.Whole, column.Extremes, column.Summed}

// A source counts the samples that are read from it.
type source struct {
	series [][]promql.FPoint
	read   int
}

func (s *source) Read(into []promql.Series, after []int64, through int64) error {
	for i := range into {
		into[i].Floats = append(into[i].Floats[:0], column.Within(s.series[i], after[i], through)...)
		s.read += len(into[i].Floats)
	}
	return nil
}

// counters are scraped every 6 s, for an hour on either side of the epoch.
func counters(n int) (_ *source, all []int32) {
	s := &source{series: make([][]promql.FPoint, n)}
	for i := range s.series {
		for scrape := range 1200 {
			s.series[i] = append(s.series[i], promql.FPoint{T: epoch + int64(scrape-600)*6000, F: float64(1e6 + scrape*i)})
		}
		all = append(all, int32(i))
	}
	return s, all
}

func same(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }

func samePoints(a, b []promql.FPoint) bool {
	return slices.EqualFunc(a, b, func(p, q promql.FPoint) bool { return p.T == q.T && same(p.F, q.F) })
}

func FuzzAStoreHasWhatItsSourceHas(f *testing.F) {
	for seed := range uint64(8) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng := rand.New(rand.NewPCG(seed, 0))
		from, all := counters(12)
		change := func(series int, at int64) {
			points := from.series[series]
			row := column.Count(points, at)
			odd := []uint64{value.StaleNaN, rng.Uint64(), rng.Uint64() >> rng.IntN(64), math.Float64bits(math.Inf(1)), 0, 1 << 63}
			if rng.IntN(4) == 0 {
				from.series[series] = slices.Delete(points, row, min(len(points), row+1+rng.IntN(2)*rng.IntN(60)))
			} else if row < len(points) {
				points[row].F = math.Float64frombits(odd[rng.IntN(len(odd))])
			}
		}
		var r column.Reader
		store, reaches := column.NewStore(int(seed%100), epoch), make([]int64, len(all))
		for now := int64(epoch); now < epoch+50*minute; now += rng.Int64N(8) * 5000 {
			if i := rng.IntN(8 * len(all)); i < len(all) {
				reaches[i] = max(reaches[i], 1+rng.Int64N(10*minute))
				for _, use := range uses {
					store.Want(all[i:i+1], use, reaches[i])
				}
			}
			if rng.IntN(3) == 0 {
				at := now + 2*minute - rng.Int64N(4*minute)*(1+rng.Int64N(2))
				change(rng.IntN(len(all)/2), at)
				store.Rewind(at + 1)
			}
			r.Open(store, from, len(all))
			if err := r.Advance(now, plenty); err != nil {
				t.Fatal(err)
			}
			through := max(store.Earliest(), now-rng.Int64N(2)*rng.Int64N(minute))
			for i, reach := range reaches {
				if reach > 0 {
					compare(t, &r, int32(i), from.series[i], through-reach, through)
				}
			}
			r.Trim(now)
		}
	})
}

func compare(t *testing.T, r *column.Reader, series int32, all []promql.FPoint, after, through int64) {
	samples := column.Within(all, after, through)
	floats := slices.DeleteFunc(slices.Clone(samples), func(p promql.FPoint) bool { return value.IsStaleNaN(p.F) })
	check := func(what string, right bool) {
		if !right || r.Err() != nil {
			t.Fatalf("%s is wrong for series %d in (%d, %d], with error %v; it has %v", what, series, after, through, r.Err(), samples)
		}
	}
	check("Samples", samePoints(r.Samples(series, after, through), samples))
	check("AppendLastTwo", samePoints(r.AppendLastTwo(nil, series, after, through), floats[max(0, len(floats)-2):]))

	for kind, use := range map[summary.Kind]column.Use{summary.Sum: column.Summed, summary.Min: column.Extremes, summary.Max: column.Extremes} {
		folded, count := r.AppendFolded(nil, use, series, after, through)
		check("AppendFolded", count == len(floats) && resultOf(kind, folded) == resultOf(kind, floats))
	}

	latest, ok := r.Latest(series, after, through)
	alive := len(samples) > 0 && !value.IsStaleNaN(samples[len(samples)-1].F)
	check("Latest", ok == alive && (!ok || same(latest, floats[len(floats)-1].F)))

	increase, ok := r.Increase(series, after, through, 1)
	check("whether there is an Increase", ok == (len(floats) > 1))
	if ok {
		last := floats[len(floats)-1]
		rise := last.F - floats[0].F
		for i, p := range floats[1:] {
			if p.F < floats[i].F {
				rise += floats[i].F
			}
		}
		want := rise * window.Extrapolation(floats[0], last.T, len(floats), rise, after, through, 1)
		check("Increase", same(increase, want) || math.IsNaN(increase) && math.IsNaN(want))
	}
}

func resultOf(kind summary.Kind, points []promql.FPoint) string {
	var state summary.State
	state.Reset(kind)
	for _, p := range points {
		state.Add(p.F + 0) // Which zero is the extreme depends on their order.
	}
	return fmt.Sprint(state.Sum(), state.Extreme())
}

func TestALongRateReadsEachSampleTwiceAndKeepsFew(t *testing.T) {
	const steps, reach = 80, 30 * minute
	from, all := counters(100)
	var r column.Reader
	store := column.NewStore(0, epoch)
	store.Want(all, column.Rising, reach)
	r.Open(store, from, len(all))
	for step := range int64(steps + 1) {
		now := epoch + step*15_000
		if err := r.Advance(now, plenty); err != nil {
			t.Fatal(err)
		}
		for _, i := range all {
			r.Increase(i, now-reach, now, 1)
		}
		if bytes := r.Trim(now) / len(all); bytes > 200 {
			t.Fatalf("a series takes %d bytes at step %d", bytes, step)
		} else if step == 0 {
			from.read = 0
		}
	}
	if arrived := len(all) * steps * 15 / 6; from.read > arrived*21/10 {
		t.Errorf("%d samples were read while %d arrived", from.read, arrived)
	}
}

func TestWhatAStoreLacksIsAnError(t *testing.T) {
	from, all := counters(100)
	var r column.Reader
	store := column.NewStore(0, epoch)
	store.Want(all[:1], column.Rising, 10*minute)
	r.Open(store, from, len(all))
	for name, read := range map[string]func(){
		"another series":  func() { r.Increase(1, epoch-minute, epoch, 1) },
		"another use":     func() { r.Latest(0, epoch-minute, epoch) },
		"a longer window": func() { r.Increase(0, epoch-20*minute, epoch, 1) },
		"a later time":    func() { r.Increase(0, epoch, epoch+2*minute, 1) },
	} {
		err := r.Advance(epoch+minute, plenty)
		read()
		if err != nil || !errors.Is(r.Err(), column.ErrNotKept) {
			t.Errorf("%s: %v, and then %v", name, err, r.Err())
		}
	}

	r.Trim(epoch)
	r.Open(store, &source{series: make([][]promql.FPoint, len(all))}, len(all))
	r.Increase(0, epoch-10*minute, epoch, 1)
	if r.Err() == nil {
		t.Error("a page was read again from a source that has lost its samples")
	}

	r.Open(store, from, len(all))
	store.Want(all, column.Whole, 60*minute)
	if err := r.Advance(epoch, 10_000); !errors.Is(err, column.ErrFull) {
		t.Errorf("with too little room it says %v", err)
	}
}

func TestALargeProducerIsFilledInParts(t *testing.T) {
	from, all := &source{series: make([][]promql.FPoint, 9000)}, make([]int32, 9000)
	for i := range all {
		all[i] = int32(i)
		for at := int64(epoch - 4*minute + i/100); at < epoch+minute; at += 30_000 {
			from.series[i] = append(from.series[i], promql.FPoint{T: at, F: float64(i) * float64(at-epoch)})
		}
	}
	var r column.Reader
	store := column.NewStore(0, epoch)
	for _, use := range uses {
		store.Want(all, use, 3*minute)
	}
	r.Open(store, from, len(all))
	if err := errors.Join(r.Advance(epoch, plenty), r.Advance(epoch+minute, plenty)); err != nil {
		t.Fatal(err)
	}
	for _, i := range all {
		compare(t, &r, i, from.series[i], epoch-2*minute, epoch+minute)
	}
}
