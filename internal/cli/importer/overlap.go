package importer

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/engine"
	"vouch/internal/wire/apiv1"
)

// All imports are one sender. If an earlier one has brought the same series from another replica or site, both would count.
// The shards refuse such samples, of every series. But most overlaps concern nearly all, so a look at some stops those before anything is sent.

// A probe is one of those series, as the source has it and as it is saved.
type probe struct {
	source, saved labels.Labels
	hash          uint64
}

// ImportedTimes returns, for each of some series, the times of some samples that imports have brought.
type ImportedTimes func(context.Context, apiv1.ImportProbe) ([][]int64, error)

// CheckEarlierImports fails if the cluster has other imported scrapes of a job's series, for the same time.
func CheckEarlierImports(ctx context.Context, from storage.Queryable, job Job, ask ImportedTimes) error {
	probes, err := job.probes(ctx, from)
	if err != nil || len(probes) == 0 {
		return err
	}
	imported, err := ask(ctx, apiv1.ImportProbe{Series: savedNames(probes), From: job.From, To: job.To})
	if err != nil {
		return fmt.Errorf("cannot check for earlier imports, which needs the write token: %w", err)
	}
	for i, times := range imported[:min(len(imported), len(probes))] {
		same, between, err := job.compareTimes(ctx, from, probes[i].source, times)
		if err != nil {
			return err
		}
		if len(between) > max(1, same) { // A few may be from an import that has filled short holes.
			text := func(t int64) string { return time.UnixMilli(t).UTC().Format(time.RFC3339) }
			return fmt.Errorf("an earlier import has other scrapes of %s from about %s to %s, so both would count. If this is another site, give it a --label. "+
				"If it is a pair's other replica, import only the times that the first lacks, with --from and --until", probes[i].saved, text(between[0]), text(between[len(between)-1]))
		}
	}
	return nil
}

// LackedLabels returns those of a probe's optional labels without which the cluster has one of its series.
type LackedLabels func(context.Context, apiv1.ImportProbe) ([]string, error)

// CheckNotedLabels fails if the cluster has a job's series without a label that only its blocks give. A receiver of Thanos notes some that no
// sender has, and the history would be other series than the live samples. given has the labels that the user has decided on.
func CheckNotedLabels(ctx context.Context, from storage.Queryable, job Job, given map[string]string, now int64, ask LackedLabels) error {
	var noted []string
	for _, name := range slices.Sorted(maps.Keys(job.Labels)) {
		if _, isGiven := given[name]; !isGiven && !slices.Contains(job.ReplicaLabels, name) {
			noted = append(noted, name)
		}
	}
	if noted == nil {
		return nil
	}
	const hour = 3600_000
	latest := job
	latest.From = max(job.From, job.To-hour) // Those series are the likeliest to be live.
	probes, err := latest.probes(ctx, from)
	if err != nil || len(probes) == 0 {
		return err
	}
	for _, times := range [][2]int64{{now - hour, now}, {latest.From, job.To}, {job.From, now}} {
		lacked, err := ask(ctx, apiv1.ImportProbe{Series: savedNames(probes), From: times[0], To: max(times[0], times[1]), Optional: noted})
		if err != nil {
			return fmt.Errorf("cannot check the blocks' labels, which needs the write token: %w", err)
		} else if len(lacked) > 0 {
			return fmt.Errorf("the blocks have the Thanos label %s=%q, and the cluster has the same series without it, so both would count. "+
				"Leave it out with --label %[1]s=, or keep it with --label %[1]s=%[2]s if those are another site's", lacked[0], job.Labels[lacked[0]])
		}
	}
	return nil
}

func savedNames(probes []probe) (names []labels.Labels) {
	for _, p := range probes {
		names = append(names, p.saved)
	}
	return names
}

// probes returns the job's series with the lowest hashes.
func (j Job) probes(ctx context.Context, from storage.Queryable) (lowest []probe, _ error) {
	err := j.eachSeries(ctx, from, j.From, j.To, func(s storage.Series) (bool, error) {
		hash := s.Labels().Hash()
		if i, _ := slices.BinarySearchFunc(lowest, hash, func(p probe, hash uint64) int { return cmp.Compare(p.hash, hash) }); i < apiv1.MostProbed {
			saved, _ := j.nameOf(s.Labels())
			lowest = slices.Insert(lowest[:min(len(lowest), apiv1.MostProbed-1)], i, probe{s.Labels().Copy(), saved.Copy(), hash})
		}
		return true, nil
	})
	return lowest, err
}

// compareTimes counts those at which a series of the source has a sample, and returns those that lie between two of its scrapes.
func (j Job) compareTimes(ctx context.Context, from storage.Queryable, series labels.Labels, times []int64) (same int, between []int64, _ error) {
	if len(times) == 0 {
		return 0, nil, nil
	}
	own, err := j.samplesOf(ctx, from, series)
	for _, t := range times {
		switch i, found := slices.BinarySearch(own.Times, t); {
		case found:
			same++
		case i > 0 && i < len(own.Times) && !isMarker(own, i-1) && own.Times[i]-own.Times[i-1] <= engine.Lookback.Milliseconds():
			between = append(between, t)
		}
	}
	return same, between, err
}
