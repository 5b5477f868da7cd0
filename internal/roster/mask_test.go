package roster

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

// A dated roster has beside it the position at which each sample came, which is all that a mask has to tell.
type dated struct {
	*Roster
	came map[string]map[int64]uint64 // by series and time
}

func newDated() dated { return dated{New("instance"), map[string]map[int64]uint64{}} }

func seriesOf(producer string, n int) labels.Labels {
	return labels.FromStrings("__name__", fmt.Sprint("x", n), "instance", producer)
}

// record publishes a batch that has samples at these times for each of the producer's series in turn.
func (d dated) record(clock int64, producer string, times ...[]int64) {
	d.Begin(d.Position()+1, clock)
	b := batch.Batch{Producer: producer, Kind: batch.Push}
	for n, some := range times {
		var points []promql.FPoint
		for _, t := range some {
			points = append(points, promql.FPoint{T: t})
		}
		if len(points) > 0 {
			b.Samples.Add(seriesOf(producer, n), points, nil)
		}
	}
	saved := func(l labels.Labels) (points []promql.FPoint) {
		for _, t := range slices.Sorted(maps.Keys(d.came[l.String()])) {
			points = append(points, promql.FPoint{T: t})
		}
		return points
	}
	put := func(_ storage.SeriesRef, l labels.Labels, s *Sample) (storage.SeriesRef, error) {
		if d.came[l.String()] == nil {
			d.came[l.String()] = map[int64]uint64{}
		}
		d.came[l.String()][s.T] = d.Position()
		return 0, nil
	}
	admit(d.Roster, &b, testStore{put: put, saved: saved})
	d.Publish()
}

func (d dated) check(m *Mask, series labels.Labels) error {
	hidden, err := m.Hidden(series)
	if err != nil {
		return err
	}
	for t, came := range d.came[series.String()] {
		if got := t > m.Through || hidden.Has(t); got != (came > m.position) {
			return fmt.Errorf("at position %d, hidden is %t for the sample of %s at %d, which came at %d", m.position, got, series, t, came)
		}
	}
	return nil
}

func (d dated) checkAt(position uint64, producer string) error {
	m, err := d.Mask(producer, position)
	if err != nil {
		return err
	}
	return d.check(m, seriesOf(producer, 0))
}

func spaced(from, step int64, n int) (times []int64) {
	for i := range int64(n) {
		times = append(times, from+i*step)
	}
	return times
}

func FuzzAMaskHidesExactlyWhatCameLater(f *testing.F) {
	for seed := range uint64(50) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng, d := rand.New(rand.NewPCG(seed, 0)), newDated()
		var masks []*Mask // They stay in use while more comes.
		for i := range int64(30) {
			times := make([][]int64, 4)
			for n := range times {
				times[n] = spaced(start-300+rng.Int64N(10*i+10), 1+rng.Int64N(5), rng.IntN(8))
				if n > 0 && rng.IntN(2) == 0 {
					times[n] = times[n-1]
				}
			}
			d.record(start, "a", times...)
			m, err := d.Mask("a", 1+rng.Uint64N(d.Position()))
			if err != nil {
				t.Fatal(err)
			}
			masks = append(masks, m)
			for _, m := range masks {
				if err := d.check(m, seriesOf("a", rng.IntN(len(times)))); err != nil {
					t.Fatalf("seed %d: %v", seed, err)
				}
			}
		}
	})
}

func FuzzALenderKnowsWhatCameLaterAfterRestarts(f *testing.F) {
	for seed := range uint64(50) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng, d := rand.New(rand.NewPCG(seed, 0)), newDated()
		through, trimmed, clock := map[uint64]int64{}, uint64(1), int64(start)
		d.AppendLate(nil, trimmed)
		for i := range int64(30) {
			times := make([][]int64, 1+i/8)
			for n := range times {
				times[n] = spaced(start-300+rng.Int64N(10*i+10), 1+rng.Int64N(5), 1+rng.IntN(8))
			}
			clock += rng.Int64N(2 * tidyEvery) // In all, longer than a cut lasts.
			d.record(clock, "a", times...)
			through[d.Position()] = d.Producers()[0].Through
			if rng.IntN(4) == 0 {
				var err error
				trimmed = min(trimmed+rng.Uint64N(2), d.Position())
				d.Roster, err = Restore("instance", d.AppendLate(d.Checkpoint(), trimmed))
				if err != nil {
					t.Fatal(err)
				}
				d.Publish()
				if _, err := d.LateMask("a", trimmed-1); !errors.Is(err, rosterview.ErrExpired) {
					t.Fatalf("seed %d: it lends from before what it saved", seed)
				}
			}
			for position := trimmed; position <= d.Position(); position++ {
				m, err := d.LateMask("a", position)
				if err == nil {
					m.Through = through[position]
					err = d.check(m, seriesOf("a", rng.IntN(len(times))))
				}
				if err != nil {
					t.Fatalf("seed %d: %v", seed, err)
				}
			}
		}
	})
}

func TestLateSamplesExpireNoCut(t *testing.T) {
	const n, early = 70_000, start - 80_000_000
	d := newDated()
	d.record(start, "a", []int64{start})
	d.record(start, "b", []int64{start})
	d.record(start+1000, "b", spaced(early, 1000, n))
	if d.lateBytes > 200 {
		t.Errorf("a backfill takes %d bytes to mask", d.lateBytes)
	}
	d.record(start+2000, "b", spaced(early+500, 1000, n))
	if d.lateBytes > 4*n {
		t.Errorf("%d samples in holes of their own take %d bytes to mask", n, d.lateBytes)
	}
	d.record(start+14*60_000, "a", []int64{start - 1})
	if err := errors.Join(d.checkAt(2, "a"), d.checkAt(2, "b"), d.checkAt(3, "b")); err != nil {
		t.Fatal(err)
	}

	// Beyond the bound on memory, the producer that caused it pays alone, and no answer is wrong.
	d.trimLate(1000)
	if err := d.checkAt(3, "b"); !errors.Is(err, rosterview.ErrExpired) || d.lateBytes > 1000 {
		t.Errorf("%d bytes are kept, and the read says: %v", d.lateBytes, err)
	}
	if err := errors.Join(d.checkAt(2, "a"), d.checkAt(4, "b")); err != nil {
		t.Error(err)
	}

	// The record of a producer that falls silent goes too.
	for _, minute := range []int64{40, 42} {
		d.record(start+minute*60_000, "c", []int64{start + minute*60_000})
	}
	if d.lateBytes != 0 {
		t.Errorf("%d bytes outlive every cut", d.lateBytes)
	}
}
