package overlay

import (
	"context"
	"iter"
	"maps"
	"math"
	"regexp"
	"slices"
	"sort"
	"strings"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/promql/engine"
	"vouch/internal/query/reading"
	"vouch/internal/wire/batch"
)

// Producers yields those that have a series which the overlay changes.
func (o *Overlay) Producers() iter.Seq[string] { return maps.Keys(o.producers) }

// Among returns a matcher for some values of a label, of which there is at least one.
func Among(label string, values []string) (*labels.Matcher, error) {
	if len(values) == 1 {
		return labels.NewMatcher(labels.MatchEqual, label, values[0])
	}
	quoted := make([]string, len(values))
	for i, value := range values {
		quoted[i] = regexp.QuoteMeta(value)
	}
	return labels.NewMatcher(labels.MatchRegexp, label, strings.Join(quoted, "|"))
}

// Narrowed returns a store that has only the series which a matcher takes.
func Narrowed(saved storage.Queryable, by *labels.Matcher) storage.Queryable {
	return storage.QueryableFunc(func(mint, maxt int64) (storage.Querier, error) {
		q, err := saved.Querier(mint, maxt)
		return narrowedQuerier{q, by}, err
	})
}

// A narrowedQuerier adds a matcher to each selector.
type narrowedQuerier struct {
	storage.Querier
	by *labels.Matcher
}

func (q narrowedQuerier) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	return q.Querier.Select(ctx, sorted, hints, append(slices.Clip(matchers), q.by)...)
}

// On returns a store as the reading has it. The overlay may be nil.
func (o *Overlay) On(saved storage.Queryable) storage.Queryable {
	if o == nil {
		return saved
	}
	return o.on(saved, false)
}

func (o *Overlay) on(saved storage.Queryable, onlyTheirs bool) storage.Queryable {
	return storage.QueryableFunc(func(mint, maxt int64) (storage.Querier, error) {
		q, err := saved.Querier(min(mint, o.readsBackTo), max(maxt, o.readsOnTo))
		return querier{q, o, storage.SelectHints{Start: mint, End: maxt}, onlyTheirs}, err
	})
}

type querier struct {
	storage.Querier
	overlay    *Overlay
	whole      storage.SelectHints
	onlyTheirs bool // so nearly all of its series are patched
}

func (q querier) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	if hints == nil {
		hints = &q.whole
	}
	o := q.overlay
	own, _ := o.reading.For(matchers)
	patched := &patchedSet{overlay: o, kind: own.Kind, reads: batch.Span{From: hints.Start - 1, To: hints.End}}
	var silent []storage.Series // so that a target is found even if it has no saved sample here
	if reading.MayBeUp(matchers) && own.Kind != reading.None && !engine.SelectsSentOnly(matchers) {
		patched.zeros = true
		silent = o.silent(matchers)
	}
	wider := storage.SelectHints{Start: min(hints.Start, o.readsBackTo), End: max(hints.End, o.readsOnTo)}
	if len(silent) == 0 && wider.Start == hints.Start && wider.End == hints.End {
		patched.SeriesSet = q.Querier.Select(ctx, sorted, hints, matchers...)
		return patched
	}
	if len(silent) == 0 && q.onlyTheirs {
		patched.SeriesSet = q.Querier.Select(ctx, sorted, &wider, matchers...)
		return patched
	}
	among, err := o.theirs()
	if err != nil {
		return storage.ErrSeriesSet(err)
	}
	theirs := narrowedQuerier{q.Querier, among}.Select(ctx, true, &wider, matchers...)
	patched.SeriesSet = merge(filteredSet{theirs, o, true}, &seriesList{rest: silent})
	return merge(patched, filteredSet{q.Querier.Select(ctx, true, hints, matchers...), o, false})
}

func merge(sets ...storage.SeriesSet) storage.SeriesSet {
	return storage.NewMergeSeriesSet(sets, 0, storage.ChainedSeriesMerge)
}

// silent returns, in order and without samples, the selected targets that have zeros.
func (o *Overlay) silent(matchers []*labels.Matcher) (found []storage.Series) {
	for _, p := range o.patches {
		if len(p.silences) > 0 && engine.Matches(matchers, p.series) {
			found = append(found, storage.NewListSeries(p.series, nil))
		}
	}
	slices.SortFunc(found, func(a, b storage.Series) int { return labels.Compare(a.Labels(), b.Labels()) })
	return found
}

// A filteredSet has only the series that are patched, or only the others.
type filteredSet struct {
	storage.SeriesSet
	overlay *Overlay
	patched bool
}

func (s filteredSet) Next() bool {
	for s.SeriesSet.Next() {
		if found := s.overlay.find(s.At().Labels()) != nil; found == s.patched {
			return true
		}
	}
	return false
}

type patchedSet struct {
	storage.SeriesSet
	overlay *Overlay
	kind    reading.Kind
	zeros   bool
	reads   batch.Span
}

// At patches a series only when the engine comes to its samples.
func (s *patchedSet) At() storage.Series {
	series := s.SeriesSet.At()
	p := s.overlay.find(series.Labels())
	if p == nil {
		return series
	}
	return &storage.SeriesEntry{Lset: p.series, SampleIteratorFn: func(chunkenc.Iterator) chunkenc.Iterator {
		it := series.Iterator(nil)
		buffer := sampleBuffers.Get().(*[]promql.Sample)
		defer sampleBuffers.Put(buffer)
		samples := drain((*buffer)[:0], it)
		*buffer = samples
		if it.Err() != nil {
			return it
		}
		return iterate(p.filled(nil, samples, s.kind, s.zeros, s.reads))
	}}
}

// filled returns the series in a reading. It spoils the saved samples.
func (p *patch) filled(room *arena, saved []promql.Sample, kind reading.Kind, zeros bool, reads batch.Span) promql.Series {
	spare := sampleBuffers.Get().(*[]promql.Sample)
	defer sampleBuffers.Put(spare)
	*spare = slices.Grow((*spare)[:0], len(saved)+usuallyMadeUp)
	samples := p.apply(*spare, saved, kind, reads)
	if zeros && len(p.silences) > 0 {
		samples = p.withZeros(samples, reads)
	}
	return room.pointsOf(samples, reads)
}

// usuallyMadeUp is room enough for the samples that most series gain.
const usuallyMadeUp = 128

// sampleBuffers hold a series' saved samples while it is patched. Carrying it on needs 20 minutes of them.
var sampleBuffers = sync.Pool{New: func() any { return new([]promql.Sample) }}

func drain(all []promql.Sample, it chunkenc.Iterator) []promql.Sample {
	for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
		var s promql.Sample
		if kind == chunkenc.ValFloat {
			s.T, s.F = it.At()
		} else if s.T, s.H = it.AtFloatHistogram(nil); value.IsStaleNaN(s.H.Sum) {
			s = marker(s.T)
		}
		all = append(all, s)
	}
	return all
}

func within(samples []promql.Sample, span batch.Span) []promql.Sample {
	after := func(t int64) int { return sort.Search(len(samples), func(i int) bool { return samples[i].T > t }) }
	return samples[after(min(span.From, span.To)):after(span.To)]
}

func iterate(s promql.Series) chunkenc.Iterator {
	return pointIterator{promql.NewStorageSeries(s).Iterator(nil), s}
}

// A pointIterator is an engine.FloatAppender.
type pointIterator struct {
	chunkenc.Iterator
	points promql.Series
}

func (it pointIterator) AppendFloats(dst []promql.FPoint) (_ []promql.FPoint, all bool) {
	return append(dst, it.points.Floats...), len(it.points.Histograms) == 0
}

func marker(t int64) promql.Sample {
	return promql.Sample{T: t, F: math.Float64frombits(value.StaleNaN)}
}

func isMarker(s promql.Sample) bool { return s.H == nil && value.IsStaleNaN(s.F) }

// A seriesList is a series set that is in memory.
type seriesList struct {
	at   storage.Series
	rest []storage.Series
}

func (l *seriesList) Next() bool {
	if len(l.rest) == 0 {
		return false
	}
	l.at = l.rest[0]
	l.rest = l.rest[1:]
	return true
}

func (l *seriesList) At() storage.Series              { return l.at }
func (*seriesList) Err() error                        { return nil }
func (*seriesList) Warnings() annotations.Annotations { return nil }
