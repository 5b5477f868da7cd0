package scraper

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/scrape"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/clock"
	"vouch/internal/collector/stream"
	"vouch/internal/wire/batch"
)

var errTooLarge = errors.New("a series' labels or histogram are too large for a batch; set label limits or drop it")

// A sink is the storage that the scrape loops see. A loop asks for its appender just before it
// contacts its target, which makes the appender's life that of the scrape in flight.
type sink struct {
	Settings
	streams  *stream.Set
	external labels.Labels
	home     uint64 // tells this machine and folder from those that the folder may have been copied from
	machine  string // tells it from others that are running now
	renames  atomic.Pointer[renames]
	leaders  leaders
	warned   sync.Once // that the folder cannot be written
	// appenders has the *appender of each *scrape.Target whose scrape is in flight.
	appenders sync.Map

	mu      sync.Mutex // guards the rest, and comes before a target's
	targets map[*scrape.Target]*target
	orphans []*target // those that no loop scrapes: they have been removed or replaced, or are from an earlier run
	reviews int
}

func newSink(streams *stream.Set, settings Settings, external labels.Labels) *sink {
	s := &sink{Settings: settings, streams: streams, external: external, home: homeOf(settings.Dir), targets: map[*scrape.Target]*target{}}
	s.machine = clock.MachineID()
	s.renames.Store(new(readRenames(settings.Dir)))
	s.orphans = s.restore()
	s.leaders = leaders{bySeries: map[labels.Labels]leader{}, spellings: spellingsOf(s.orphans, streams.Clock().Now().UnixMilli())}
	return s
}

func (s *sink) AppenderV2(ctx context.Context) storage.AppenderV2 {
	scraped, _ := scrape.TargetFromContext(ctx)
	s.mu.Lock()
	t := s.orphanOf(scraped)
	if t == nil {
		t = s.targetOf(scraped)
	}
	t.scrapes.Add(1)
	s.mu.Unlock()
	t.mu.Lock()
	defer t.mu.Unlock()
	a := &appender{
		sink: s, target: t, hold: s.streams.Hold(t.producers), timestamper: newTimestamper(s.streams.Clock()),
		builder: labels.NewBuilder(labels.EmptyLabels()), scrapes: scrapes{}, scraped: scraped,
	}
	s.appenders.Store(scraped, a)
	return a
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

// scrapes is what one scrape has found, by producer.
type scrapes map[string]*stream.Scrape

func (s scrapes) of(producer string) *stream.Scrape {
	if s[producer] == nil {
		s[producer] = &stream.Scrape{}
	}
	return s[producer]
}

type appender struct {
	*sink
	target      *target
	scraped     *scrape.Target
	hold        *stream.Hold
	timestamper timestamper
	builder     *labels.Builder
	scrapes     scrapes
	replicated  []replicated    // not yet among those
	farAhead    []labels.Labels // the series that the loop has dropped for that

	// A loop ends each scrape with series of its own, from up on, and so the last of such a name is the loop's.
	up, offered        float64
	appended, beforeUp int // counts of samples
}

// Append gives no reference, so that the loop writes no stale markers but those of its own series.
func (a *appender) Append(_ storage.SeriesRef, set labels.Labels, _, t int64, v float64,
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
		sample.H.Compact(0) // The shard keeps no empty buckets, and partials must come from what it keeps: times Inf, each would be NaN.
	}
	if !sample.Fits() {
		return 0, errTooLarge
	}
	switch set.Get(model.MetricNameLabel) {
	case "up":
		a.up = v
		a.beforeUp = a.appended
	case "scrape_samples_post_metric_relabeling":
		a.offered = v
	}
	a.add(sample, options)
	a.appended++
	return 0, nil
}

func (a *appender) add(sample stream.Sample, options storage.AOptions) {
	producer := sample.Labels.Get(a.ProducerLabel)
	found := a.scrapes.of(producer)
	if a.isReplicated(sample.Labels) {
		r := replicated{Sample: sample, scraped: sample.Labels}
		r.Labels, r.replica = a.CutReplica(sample.Labels)
		a.replicated = append(a.replicated, r)
	} else {
		found.Samples = append(found.Samples, sample)
	}

	// The name is borrowed from the parser. For the loop's own series, such as up, it ends in a marker byte.
	family := strings.TrimSuffix(options.MetricFamilyName, "\xff")
	if n := len(found.Metadata); family != "" && (n == 0 || found.Metadata[n-1].Metric != family) {
		m := options.Metadata
		found.Metadata = append(found.Metadata, batch.Metadata{Metric: strings.Clone(family), Type: string(m.Type), Unit: m.Unit, Help: m.Help})
	}
}

func (a *appender) isReplicated(l labels.Labels) bool {
	return slices.ContainsFunc(a.ReplicaLabels, func(name string) bool { return l.Has(name) && !a.target.labels.Has(name) })
}

func (a *appender) Commit() error {
	if value.IsStaleNaN(a.up) { // The loop has stopped. Whether its target has gone is for review to find.
		return a.Rollback()
	}
	a.appenders.CompareAndDelete(a.scraped, a)
	t := a.target
	defer t.scrapes.Add(-1)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.first = t.last == 0
	t.alignment = a.timestamper.follow(t.alignment)
	t.failed = a.up == 0
	a.leaders.elect(t, a.replicated, a.scrapes, a.ProducerLabel)
	ahead := a.timestamper.apply(a.scrapes, t.last)
	t.dropped = int(a.offered) - a.beforeUp + len(ahead)
	t.reached = t.reached || !t.failed
	t.see(a.scrapes)
	for _, l := range append(ahead, a.farAhead...) {
		t.seeAhead(a.scrapes.of(l.Get(a.ProducerLabel)), l)
	}
	if producer := t.labels.Get(a.ProducerLabel); a.renames.Load().isLocal(producer) {
		a.scrapes.of(producer).Machine = batch.MachineOf(a.machine, t.url)
	}
	a.account(t, a.hold, a.scrapes)
	return nil
}

func (a *appender) Rollback() error {
	a.appenders.CompareAndDelete(a.scraped, a)
	a.hold.Commit(nil)
	a.target.scrapes.Add(-1)
	return nil
}
