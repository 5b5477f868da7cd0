package importer

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/wire/batch"
)

// An imported series must get the name that a gateway gives to the same series when it is pushed, or the two would count twice.

// nameOf returns a series as it is saved, and the replica that it is from, or "".
func (j Job) nameOf(series labels.Labels) (_ labels.Labels, replica string) {
	if len(j.Labels) > 0 {
		builder := labels.NewBuilder(labels.FromMap(j.Labels))
		series.Range(func(l labels.Label) { builder.Set(l.Name, l.Value) })
		series = builder.Labels()
	}
	if !slices.ContainsFunc(j.ReplicaLabels, series.Has) {
		return series, ""
	}
	return j.ReplicaLabels.Cut(series)
}

// eachSeries visits those of a job that also fit some matchers, and may have samples between two times.
func (j Job) eachSeries(ctx context.Context, from storage.Queryable, start, end int64, visit func(storage.Series) (more bool, _ error), matchers ...*labels.Matcher) error {
	querier, err := from.Querier(start, end)
	if err != nil {
		return err
	}
	defer querier.Close()
	set := selectIn(ctx, querier, start, end, slices.Concat(j.Matchers, matchers, []*labels.Matcher{everySeries})...)
	for more := true; more && set.Next(); {
		if more, err = visit(set.At()); err != nil {
			return err
		}
	}
	return set.Err()
}

// HasSampleIn reports whether any of a job's series has one from one time to another.
func (j Job) HasSampleIn(ctx context.Context, from storage.Queryable, start, end int64) (found bool, _ error) {
	err := j.eachSeries(ctx, from, start, end, func(s storage.Series) (bool, error) {
		var first batch.Samples
		err := appendSamples(&first, s.Iterator(nil), start, end, 1)
		found = len(first.Times) > 0
		return !found, err
	})
	return found, err
}

// CheckReplicas fails if a job has one series from several replicas. An import is one sender, so both would count.
func CheckReplicas(ctx context.Context, from storage.Queryable, job Job) error {
	hasSome := false
	for _, name := range job.ReplicaLabels {
		found := func(storage.Series) (bool, error) { hasSome = true; return false, nil }
		if err := job.eachSeries(ctx, from, job.From, job.To, found, labels.MustNewMatcher(labels.MatchNotEqual, name, "")); err != nil {
			return err
		}
	}
	if !hasSome {
		return nil
	}
	replicas := map[uint64]string{} // by the hash of a series' name
	return job.eachSeries(ctx, from, job.From, job.To, func(s storage.Series) (bool, error) {
		name, replica := job.nameOf(s.Labels())
		if first, seen := replicas[name.Hash()]; seen && first != replica {
			return false, fmt.Errorf("the series %s is there from two replicas, %s and %s, and would count twice. Import one replica at a time, as with --match '%s'. "+
				"If those are no replicas, give the --replica-label that the gateways have", name, cmp.Or(first, "{}"), cmp.Or(replica, "{}"), cmp.Or(first, replica))
		}
		replicas[name.Hash()] = replica
		return true, nil
	})
}
