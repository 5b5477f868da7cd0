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
	"vouch/internal/roster/rosterview"
	"vouch/internal/sched/meter"
	"vouch/internal/wire/batch"
)

// An import for a producer that has left with its day makes a new one, which cannot close the gaps that the object tells of.
// So where two lives of a producer overlap, the samples say whether such a gap is still there.

// A life is the time of a departed producer, which is known by a hash of its name.
type life struct {
	producer uint64
	batch.Span
}

// forgiveFilled takes from a shard's departed producers the gaps in which no selected series lacks a sample any more.
func (a *attempt) forgiveFilled(ctx context.Context, p *pastShard, lives []life) (err error) {
	slices.SortFunc(lives, func(a, b life) int { return cmp.Compare(a.producer, b.producer) })
	for i := range p.departed {
		id := p.departed[i].Catalog.ID
		hash, present := xxhash.Sum64String(id), a.shards[p.index].Roster().Catalog(id)
		first, _ := slices.BinarySearchFunc(lives, hash, func(l life, hash uint64) int { return cmp.Compare(l.producer, hash) })
		p.departed[i].Forgive(func(gap *rosterview.Absence) (isFilled bool) {
			isPlain := gap.Cause == rosterview.Gap && !gap.Merged && gap.Reason.IsSilence()
			if !isPlain || !gap.Overlaps(p.reads) || err != nil {
				return false
			}
			during := 0
			for n := first; n < len(lives) && lives[n].producer == hash; n++ {
				if gap.Overlaps(lives[n].Span) {
					during++
				}
			}
			isBack := present != nil && present.Names().Len() > 0 && present.Born <= gap.To
			if during > 1 || isBack {
				isFilled, err = a.isFilled(ctx, p.index, id, gap)
			}
			return isFilled
		})
	}
	return err
}

// isFilled reports whether a gap has selected series, and each of them has its usual samples throughout.
func (a *attempt) isFilled(ctx context.Context, shard int, producer string, gap *rosterview.Absence) (some bool, _ error) {
	around := rosterview.Missing{Span: gap.Span, Of: gap}.Around()
	q, err := a.shards[shard].At(a.cut.Positions[shard], batch.Forever).Querier(around.From+1, around.To+gap.Interval)
	if err != nil {
		return false, err
	}
	defer q.Close()
	for _, selector := range a.query.selectors {
		set := q.Select(ctx, false, nil, append(selector.Matchers(), labels.MustNewMatcher(labels.MatchEqual, a.cfg.ProducerLabel, producer))...)
		for set.Next() {
			if !gap.Unlisted.MayHave(set.At().Labels()) {
				continue
			}
			it := set.At().Iterator(nil)
			samples := engine.AppendSamples(promql.Series{}, it)
			if err := cmp.Or(it.Err(), a.charge(meter.Cost{Work: int64(len(samples.Floats) + len(samples.Histograms))})); err != nil || !bridges(samples, gap) {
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
