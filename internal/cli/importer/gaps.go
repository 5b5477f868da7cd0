package importer

import (
	"context"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"vouch/internal/promql/engine"
	"vouch/internal/query/recording/pinned"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/batch"
)

// Gaps returns those of some fixed steps for which a job has samples.
func Gaps(ctx context.Context, from storage.Queryable, job Job, fixed []apiv1.FixedSteps) (gaps []apiv1.FixedSteps, _ error) {
	for _, f := range fixed {
		first, last := int64(math.MaxInt64), int64(math.MinInt64)
		for _, selector := range f.Selectors {
			err := job.eachSampleFor(ctx, from, f, selector, func(t int64) { first, last = min(first, t), max(last, t) })
			if err != nil {
				return nil, err
			}
		}
		if first <= last {
			f.From, f.To = max(f.From, first-f.Ahead), min(f.To, last+f.Back-1)
			gaps = append(gaps, f)
		}
	}
	return gaps, nil
}

// eachSampleFor visits the times of the samples that some fixed steps would read through one of their selectors.
func (j Job) eachSampleFor(ctx context.Context, from storage.Queryable, f apiv1.FixedSteps, selector string, visit func(t int64)) error {
	matchers, err := engine.ParseSelector(selector)
	start, end := max(j.From, f.From-f.Back+1), min(j.To, f.To+f.Ahead)
	if err != nil || start > end {
		return err
	}
	asInSource := slices.DeleteFunc(slices.Clone(matchers), func(m *labels.Matcher) bool {
		return j.Labels[m.Name] != "" || m.Name == batch.SenderShardLabel || slices.Contains(j.ReplicaLabels, m.Name)
	})
	var it chunkenc.Iterator
	return j.eachSeries(ctx, from, start, end, func(s storage.Series) (bool, error) {
		name, _ := j.nameOf(s.Labels())
		if !engine.Matches(matchers, name) || f.Groups != nil && !slices.Contains(f.Groups, uint64(pinned.GroupOf(name, f.By))) {
			return true, nil
		}
		it = s.Iterator(it)
		for kind := it.Seek(start); kind != chunkenc.ValNone && it.AtT() <= end; kind = it.Next() {
			visit(it.AtT())
		}
		return true, it.Err()
	}, asInSource...)
}
