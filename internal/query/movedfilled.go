package query

import (
	"cmp"
	"context"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
	"vouch/internal/roster/absence"
	"vouch/internal/roster/rosterview"
	"vouch/internal/sched/meter"
	"vouch/internal/wire/batch"
)

// An import for a producer that has left with its day makes a new one, which cannot close the gaps that the object tells of.
// Nor does it know that its series went on after its last samples. So where two lives of a producer overlap, the samples say what is still missing.

// A life is the time of a departed producer, which is known by a hash of its name.
type life struct {
	producer uint64
	batch.Span
}

// forgiveFilled takes from a shard's departed producers, and from their lives in the roster, the absences that another life has made good.
func (a *attempt) forgiveFilled(ctx context.Context, p *pastShard, lives []life) (err error) {
	slices.SortFunc(lives, func(a, b life) int { return cmp.Compare(a.producer, b.producer) })
	for i := range p.departed {
		departed := &p.departed[i]
		id := departed.Catalog.ID
		hash, present := xxhash.Sum64String(id), a.shards[p.index].Roster().Catalog(id)
		first, _ := slices.BinarySearchFunc(lives, hash, func(l life, hash uint64) int { return cmp.Compare(l.producer, hash) })
		departed.Forgive(present, func(of *rosterview.Catalog, gap *rosterview.Absence) (isFilled bool) {
			judged, test := testOf(gap, cmp.Or(gap.Interval, int64(departed.Interval)))
			if test == nil || !gap.Overlaps(p.reads) || err != nil {
				return false
			}
			during := 0
			for n := first; n < len(lives) && lives[n].producer == hash; n++ {
				if judged.Overlaps(lives[n].Span) {
					during++
				}
			}
			if present != nil && present.Names().Len() > 0 && present.Born <= judged.To {
				during++
			}
			if during > 1 {
				isFilled, err = a.isFilled(ctx, p.index, of, gap, judged, test)
			}
			return isFilled
		})
	}
	return err
}

// testOf returns the test that each series of an absence must pass to make that good, or nil, and the time that this is about.
// A gap must be bridged. A series that has stopped in one life need only go on, since the other life then says what it lacks.
func testOf(gap *rosterview.Absence, interval int64) (judged absence.Extent, test func(promql.Series) bool) {
	judged = gap.Extent
	switch {
	case gap.Merged || !gap.Reason.IsSilence():
	case gap.Cause == rosterview.Gap:
		test = func(s promql.Series) bool { return bridges(s, gap) }
	case gap.Cause == rosterview.Overdue:
		judged.To, judged.Interval = gap.From+interval, interval
		test = func(s promql.Series) bool { return goesOn(s, gap.From, interval) }
	}
	return judged, test
}

// isFilled reports whether one of a catalog's absences has selected series, and each of them passes a test.
func (a *attempt) isFilled(ctx context.Context, shard int, of *rosterview.Catalog, gap *rosterview.Absence, judged absence.Extent, test func(promql.Series) bool) (some bool, _ error) {
	around := rosterview.Missing{Span: judged.Span, Of: gap}.Around()
	q, err := a.shards[shard].At(a.cut.Positions[shard], batch.Forever).Querier(around.From+1, around.To+judged.Interval)
	if err != nil {
		return false, err
	}
	defer q.Close()
	listed := map[uint64]bool{}
	for i := range gap.Series.All {
		listed[of.Names().At(int(i)).Hash()] = true
	}
	for _, selector := range a.query.selectors {
		set := q.Select(ctx, false, nil, append(selector.Matchers(), labels.MustNewMatcher(labels.MatchEqual, a.cfg.ProducerLabel, of.ID))...)
		for set.Next() {
			if name := set.At().Labels(); !listed[name.Hash()] && (gap.Unlisted == nil || !gap.Unlisted.MayHave(name)) {
				continue
			}
			it := set.At().Iterator(nil)
			samples := engine.AppendSamples(promql.Series{}, it)
			if err := cmp.Or(it.Err(), a.charge(meter.Cost{Work: int64(len(samples.Floats) + len(samples.Histograms))})); err != nil || !test(samples) {
				return false, err
			}
			some = true
		}
		if set.Err() != nil {
			return false, set.Err()
		}
	}
	return some, nil
}

// goesOn reports whether a series has a sample, or a stale marker, within a step of its last one before a time.
func goesOn(s promql.Series, stopped, interval int64) bool {
	var times []int64
	for _, p := range s.Floats {
		times = append(times, p.T)
	}
	for _, p := range s.Histograms {
		times = append(times, p.T)
	}
	slices.Sort(times)
	i, _ := slices.BinarySearch(times, stopped+1)
	return 0 < i && i < len(times) && times[i]-times[i-1] <= interval*3/2
}

// bridges reports whether a series has values from before a gap until after it, and misses none in between.
func bridges(s promql.Series, gap *rosterview.Absence) bool {
	var times []int64
	for _, p := range s.Floats {
		if !value.IsStaleNaN(p.F) {
			times = append(times, p.T)
		}
	}
	for _, p := range s.Histograms {
		if !value.IsStaleNaN(p.H.Sum) {
			times = append(times, p.T)
		}
	}
	slices.Sort(times)
	first, _ := slices.BinarySearch(times, gap.From+1)
	for i := first; 0 < i && i < len(times) && times[i]-times[i-1] <= gap.Interval*3/2; i++ {
		if times[i] > gap.To {
			return i > first
		}
	}
	return false
}
