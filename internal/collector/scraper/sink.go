package scraper

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/scrape"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/collector/stream"
	"vouch/internal/wire/batch"
)

var errTooLarge = errors.New("a series' labels or histogram are too large for a batch; set label limits or drop it")

// A sink is the storage that the scrape loops see. A loop asks for its appender just before it
// contacts its target, which makes the appender's life that of the scrape in flight.
type sink struct {
	streams  *stream.Set
	label    string
	external labels.Labels

	mu         sync.Mutex // guards the rest
	fed        map[*scrape.Target]targetProducers
	alignments map[*scrape.Target]alignment
}

// A targetProducers is what a target's scrapes have gone to. With honor_labels or relabeling, there may be any number of producers.
type targetProducers struct {
	producers []string // of its last scrape that succeeded
	failedAt  int64    // when it began to fail, or 0
}

func newSink(streams *stream.Set, producerLabel string, external labels.Labels) *sink {
	return &sink{streams: streams, label: producerLabel, external: external, fed: map[*scrape.Target]targetProducers{}, alignments: map[*scrape.Target]alignment{}}
}

func (s *sink) AppenderV2(ctx context.Context) storage.AppenderV2 {
	target, _ := scrape.TargetFromContext(ctx)
	builder := labels.NewBuilder(labels.EmptyLabels())
	s.mu.Lock()
	fed, ok := s.fed[target]
	s.mu.Unlock()
	if !ok {
		fed.producers = []string{s.withExternal(target.Labels(builder), builder).Get(s.label)}
	}
	return &appender{
		sink: s, target: target, hold: s.streams.Hold(fed.producers), timestamper: newTimestamper(s.streams.Clock()), builder: builder,
		before: fed, scrapes: map[string]*stream.Scrape{},
	}
}

// withExternal adds the external labels that a series does not have already.
func (s *sink) withExternal(set labels.Labels, builder *labels.Builder) labels.Labels {
	if s.external.IsEmpty() {
		return set
	}
	builder.Reset(set)
	s.external.Range(func(l labels.Label) {
		if !set.Has(l.Name) {
			builder.Set(l.Name, l.Value)
		}
	})
	return builder.Labels()
}

type appender struct {
	*sink
	target      *scrape.Target
	hold        *stream.Hold
	timestamper timestamper
	builder     *labels.Builder
	scrapes     map[string]*stream.Scrape
	before      targetProducers
	up          *stream.Sample // the last, which is the scrape loop's own
}

func (a *appender) Append(ref storage.SeriesRef, set labels.Labels, _, t int64, v float64,
	h *histogram.Histogram, fh *histogram.FloatHistogram, options storage.AOptions,
) (_ storage.SeriesRef, err error) {
	a.timestamper.see(t)
	sample := stream.Sample{Labels: a.withExternal(set, a.builder), T: t, F: v, Exemplars: slices.Clone(options.Exemplars)}
	if fh != nil {
		fh = fh.Copy() // the parser may reuse it
	}
	if h != nil || fh != nil {
		if sample.H, err = batch.Storable(h, fh); err != nil {
			return 0, err
		}
	}
	if !sample.Fits() {
		return 0, errTooLarge
	}
	a.add(sample, options)
	if set.Get(model.MetricNameLabel) == "up" {
		a.up = new(sample)
	}
	if ref == 0 {
		ref = storage.SeriesRef(set.Hash() | 1) // the loop marks a series stale only if it has a reference
	}
	return ref, nil
}

func (a *appender) scrapeOf(producer string) *stream.Scrape {
	if a.scrapes[producer] == nil {
		a.scrapes[producer] = &stream.Scrape{}
	}
	return a.scrapes[producer]
}

func (a *appender) add(sample stream.Sample, options storage.AOptions) {
	found := a.scrapeOf(sample.Labels.Get(a.label))
	found.Samples = append(found.Samples, sample)

	// The name is borrowed from the parser. For the loop's own series, such as up, it ends in a marker byte.
	family := strings.TrimSuffix(options.MetricFamilyName, "\xff")
	if n := len(found.Metadata); family != "" && (n == 0 || found.Metadata[n-1].Metric != family) {
		m := options.Metadata
		found.Metadata = append(found.Metadata, batch.Metadata{Metric: strings.Clone(family), Type: string(m.Type), Unit: m.Unit, Help: m.Help})
	}
}

// date returns the timestamp of the scrape, once all of it has been appended.
func (a *appender) date() int64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.alignments[a.target] = a.timestamper.follow(a.alignments[a.target])
	return a.alignments[a.target].last
}

func (a *appender) Commit() error {
	date := a.date()
	a.timestamper.apply(a.scrapes, date)
	fed := targetProducers{producers: slices.Collect(maps.Keys(a.scrapes))}
	if a.up != nil && a.up.F == 0 {
		fed = targetProducers{a.before.producers, cmp.Or(a.before.failedAt, date)}
	}
	if fed.failedAt != a.before.failedAt && a.up != nil {
		for _, producer := range a.before.producers {
			if producer != a.up.Labels.Get(a.label) {
				found := a.scrapeOf(producer)
				found.FailedAt, found.Recovered = cmp.Or(fed.failedAt, a.before.failedAt), fed.failedAt == 0
			}
		}
	}
	a.hold.Commit(a.scrapes)
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.up != nil && value.IsStaleNaN(a.up.F) { // The target has been removed.
		delete(a.fed, a.target)
		delete(a.alignments, a.target)
	} else if a.up != nil {
		a.fed[a.target] = fed
	}
	return nil
}

func (a *appender) Rollback() error {
	a.hold.Commit(nil)
	return nil
}
