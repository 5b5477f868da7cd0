package importer

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/query/recording/rulebook"
	"vouch/internal/roster/publish"
	"vouch/internal/wire/batch"
)

// The replicas of Thanos's receivers each have copies of some series, and only all together are whole. Those of a Prometheus have
// each scraped every target, and together would count twice. A compacted block does not say which it is from, but its samples do.
// The shards cannot tell either, since they get the blocks merged. So every sample that could be another's scrape is judged here.

// CheckCopies fails if blocks with different Thanos labels have different scrapes of any series, for the same time.
func CheckCopies(ctx context.Context, all *Source, job Job) error {
	origins := all.byOrigin()
	if len(origins) < 2 {
		return nil
	}
	from, to := job.From, job.To
	var sets []storage.SeriesSet
	for _, origin := range origins {
		querier, err := origin.Querier(from, to)
		if err != nil {
			return err
		}
		defer querier.Close()
		sets = append(sets, copySet{selectIn(ctx, querier, from, to, append(slices.Clone(job.Matchers), everySeries)...), origin.thanos})
	}
	var err error
	merged := storage.NewMergeSeriesSet(sets, 0, func(copies ...storage.Series) storage.Series {
		err = job.checkCopies(copies)
		return copies[0]
	})
	for err == nil && merged.Next() {
		merged.At() // It merges those that several origins have.
		err = cmp.Or(err, ctx.Err())
	}
	return cmp.Or(err, merged.Err())
}

// byOrigin divides the blocks by their Thanos labels. The parts need no closing.
func (s *Source) byOrigin() (origins []*Source) {
	for _, b := range s.blocks {
		i := slices.IndexFunc(origins, func(o *Source) bool { return labels.Equal(o.thanos, b.thanos) })
		if i < 0 {
			i, origins = len(origins), append(origins, &Source{thanos: b.thanos})
		}
		origins[i].blocks = append(origins[i].blocks, b)
	}
	return origins
}

// A seriesCopy is what one origin has of a series.
type seriesCopy struct {
	storage.Series
	origin labels.Labels
}

type copySet struct {
	storage.SeriesSet
	origin labels.Labels
}

func (s copySet) At() storage.Series { return seriesCopy{s.SeriesSet.At(), s.origin} }

// checkCopies holds each copy of one series against those before it together.
func (j Job) checkCopies(copies []storage.Series) error {
	slices.SortFunc(copies, func(a, b storage.Series) int { return labels.Compare(a.(seriesCopy).origin, b.(seriesCopy).origin) })
	var earlier []publish.Sample
	for _, c := range copies {
		var read batch.Samples
		if err := appendSamples(&read, c.Iterator(nil), j.From, j.To, math.MaxInt); err != nil {
			return err
		}
		read.Add(c.Labels(), nil, nil)
		own := publish.AppendSamples(nil, &read, 0)
		added, other := compareCopy(c.Labels().Get(model.MetricNameLabel), own, earlier)
		if other != nil {
			saved, _ := j.nameOf(c.Labels())
			return fmt.Errorf("the blocks with the labels %s and others have different scrapes of %s, as at %s, which would count twice or fake a reset. "+
				"Import one replica, with --blocks '%[1]s', and then the times that it lacks from another, with --from and --until. If they are different sites, keep a label that tells them apart",
				copies[0].(seriesCopy).origin, saved, time.UnixMilli(other.T).UTC().Format(time.RFC3339))
		} else if earlier == nil {
			earlier = added
		} else if added != nil {
			earlier = publish.InOrder(append(earlier, added...))
		}
	}
	return nil
}

// compareCopy returns the samples that only one copy has, or else its first that is another scraper's reading of a scrape.
func compareCopy(metric string, own, earlier []publish.Sample) (added []publish.Sample, other *publish.Sample) {
	if len(earlier) == 0 {
		return own, nil
	}
	compared, next := publish.Compare(metric, "", own, earlier), 0
	for i, s := range own {
		for next < len(earlier) && earlier[next].T < s.T {
			next++
		}
		if next < len(earlier) && earlier[next].T == s.T {
			if math.Float64bits(s.F) != math.Float64bits(earlier[next].F) {
				return nil, &own[i]
			}
			continue
		}
		if !s.IsMarker() {
			fit := compared.Fit(s)
			// A series that has moved to another receiver keeps in step, and may truly have been reset just then.
			fakesReset := fit == publish.Unordered && compared.IsOffTurn(s.T)
			if fit == publish.Doubles || fit == publish.Adjoins || fakesReset {
				return nil, &own[i]
			}
		}
		added = append(added, s)
	}
	return added, nil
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
