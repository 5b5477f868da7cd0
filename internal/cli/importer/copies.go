package importer

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/engine"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/wire/batch"
)

// The replicas of Thanos's receivers each have copies of some series, and only all together are whole. Those of a Prometheus have
// each scraped every target, and together would count twice. A compacted block does not say which it is from, but its samples do.

// CheckCopies fails if blocks with different Thanos labels have different scrapes of one series, for the same time.
func CheckCopies(ctx context.Context, all *Source, job Job) error {
	var origins []labels.Labels
	for _, b := range all.blocks {
		if !slices.ContainsFunc(origins, func(l labels.Labels) bool { return labels.Equal(l, b.thanos) }) {
			origins = append(origins, b.thanos)
		}
	}
	for i := 0; i < len(origins) && len(origins) > 1; i++ {
		own, others := new(Source), new(Source)
		for _, b := range all.blocks {
			if labels.Equal(b.thanos, origins[i]) {
				own.blocks = append(own.blocks, b)
			} else {
				others.blocks = append(others.blocks, b)
			}
		}
		probes, err := job.probes(ctx, own)
		if err != nil {
			return err
		}
		for _, p := range probes {
			if err := job.checkCopy(ctx, p, own, others, origins[i]); err != nil {
				return err
			}
		}
	}
	return nil
}

func (j Job) checkCopy(ctx context.Context, p probe, own, others storage.Queryable, origin labels.Labels) error {
	theirs, err := j.samplesOf(ctx, others, p.source)
	if err != nil || len(theirs.Times) == 0 {
		return err
	}
	ours, err := j.samplesOf(ctx, own, p.source)
	if at, differ := firstOtherScrapes(ours, theirs); err == nil && differ {
		return fmt.Errorf("the blocks with the labels %s and others have different scrapes of %s, as at %s, which would count twice. "+
			"Import one replica, with --blocks '%[1]s', and then the times that it lacks from another, with --from and --until. If they are different sites, keep a label that tells them apart",
			origin, p.saved, time.UnixMilli(at).UTC().Format(time.RFC3339))
	}
	return err
}

// firstOtherScrapes looks for two values at one time, or for a long run of our gaps that each have a sample of theirs.
// A copy that has missed some requests has gaps with the others' samples too, but not one after another.
func firstOtherScrapes(ours, theirs *batch.Samples) (at int64, found bool) {
	run, next := 0, 0
	for i, t := range ours.Times {
		skipped := next
		for next < len(theirs.Times) && theirs.Times[next] < t {
			next++
		}
		isShortGap := i > 0 && t-ours.Times[i-1] <= engine.Lookback.Milliseconds()
		run++
		if next == skipped || !isShortGap {
			run = 0
		}
		isShared := next < len(theirs.Times) && theirs.Times[next] == t
		hasTwoValues := isShared && math.Float64bits(ours.Floats[i]) != math.Float64bits(theirs.Floats[next])
		if run >= provingGaps || hasTwoValues {
			return t, true
		} else if isShared {
			next++
		}
	}
	return 0, false
}

// samplesOf returns all that a job has of one series.
func (j Job) samplesOf(ctx context.Context, from storage.Queryable, series labels.Labels) (*batch.Samples, error) {
	var all batch.Samples
	return &all, j.eachSeries(ctx, from, j.From, j.To, func(s storage.Series) (bool, error) {
		if !labels.Equal(s.Labels(), series) {
			return true, nil
		}
		return false, appendSamples(&all, s.Iterator(nil), j.From, j.To, math.MaxInt)
	}, rulebook.Exactly(series)...)
}
