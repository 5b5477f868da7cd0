package scraper

import (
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

	mu sync.Mutex // guards the rest
	// fed is the producers of each target's last scrape. With honor_labels or relabeling, there may be any number.
	fed     map[*scrape.Target][]string
	rhythms map[*scrape.Target]rhythm
}

func newSink(streams *stream.Set, producerLabel string, external labels.Labels) *sink {
	return &sink{streams: streams, label: producerLabel, external: external, fed: map[*scrape.Target][]string{}, rhythms: map[*scrape.Target]rhythm{}}
}

func (s *sink) AppenderV2(ctx context.Context) storage.AppenderV2 {
	target, _ := scrape.TargetFromContext(ctx)
	builder := labels.NewBuilder(labels.EmptyLabels())
	s.mu.Lock()
	producers, ok := s.fed[target]
	s.mu.Unlock()
	if !ok {
		producers = []string{s.withExternal(target.Labels(builder), builder).Get(s.label)}
	}
	return &appender{
		sink: s, target: target, hold: s.streams.Hold(producers), dating: newDating(s.streams.Clock()), builder: builder,
		scrapes: map[string]*stream.Scrape{},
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
	target  *scrape.Target
	hold    *stream.Hold
	dating  dating
	builder *labels.Builder
	scrapes map[string]*stream.Scrape
	ended   bool // the target has been removed, and these are its stale markers
}

func (a *appender) Append(ref storage.SeriesRef, set labels.Labels, _, t int64, v float64,
	h *histogram.Histogram, fh *histogram.FloatHistogram, options storage.AOptions,
) (_ storage.SeriesRef, err error) {
	a.dating.see(t)
	sample := stream.Sample{Labels: a.withExternal(set, a.builder), T: t, F: v}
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
	a.ended = a.ended || value.IsStaleNaN(v) && set.Get(model.MetricNameLabel) == "up"
	if ref == 0 {
		ref = storage.SeriesRef(set.Hash() | 1) // the loop marks a series stale only if it has a reference
	}
	return ref, nil
}

func (a *appender) add(sample stream.Sample, options storage.AOptions) {
	producer := sample.Labels.Get(a.label)
	found := a.scrapes[producer]
	if found == nil {
		found = &stream.Scrape{}
		a.scrapes[producer] = found
	}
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
	a.rhythms[a.target] = a.dating.follow(a.rhythms[a.target])
	return a.rhythms[a.target].last
}

func (a *appender) Commit() error {
	a.dating.apply(a.scrapes, a.date())
	a.hold.Commit(a.scrapes)
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.ended {
		delete(a.fed, a.target)
		delete(a.rhythms, a.target)
	} else {
		a.fed[a.target] = slices.Collect(maps.Keys(a.scrapes))
	}
	return nil
}

func (a *appender) Rollback() error {
	a.hold.Commit(nil)
	return nil
}
