package history

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/promql/engine"
	"vouch/internal/roster/moved"
	"vouch/internal/sched/meter"
	"vouch/internal/storage/rawstore/bundle"
	"vouch/internal/wire/batch"
)

// These are about what a selected series takes besides its labels, and each day of it.
const seriesBytes, pieceBytes = 256, 96

// A Reading is a shard's moved days at one moment.
type Reading struct {
	Bucket *Bucket // may be nil
	Owner
	Days  *moved.Days
	Shown bundle.Span // samples outside it are hidden
}

// Over adds the moved days to a querier of the shard's own disk. It has the series by metric, producer and labels, unless they are to be sorted.
func (r Reading) Over(local storage.Querier, mint, maxt int64) storage.Querier {
	return &querier{Querier: local, Reading: r, from: source{Bucket: r.Bucket}, span: bundle.Span{First: mint, Last: maxt}}
}

type querier struct {
	storage.Querier
	Reading
	from source
	span bundle.Span
	once bool // its samples are not worth keeping, and must not come from the cache

	mu      sync.Mutex // guards the rest, and the data of its series' pieces
	fetched []*want    // the round in hand
	round   meter.Peak
	points  meter.Peak
	scratch
	refunds []func()
}

func (q *querier) Close() error {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.round.Release()
	q.points.Release()
	for _, refund := range q.refunds {
		refund()
	}
	q.refunds = nil
	return q.Querier.Close()
}

// An erasure has its selector compiled.
type erasure struct {
	moved.Erasure
	matchers []*labels.Matcher
}

func (e erasure) span() bundle.Span { return bundle.Span{First: e.Span.From + 1, Last: e.Span.To} }

func (r Reading) erasures() (all []erasure, _ error) {
	for i := 0; r.Days != nil && i < len(r.Days.Erasures); i++ {
		matchers, err := r.Days.Erasures[i].Matchers()
		if err != nil {
			return nil, err
		}
		all = append(all, erasure{r.Days.Erasures[i], matchers})
	}
	return all, nil
}

func (r Reading) during(span bundle.Span) []moved.Day {
	return r.Days.During(batch.Span{From: max(span.First, batch.Never) - 1, To: span.Last})
}

// eachShown is eachPiece without the pieces that have been deleted whole. It gives the erasures that have taken some of each.
func (q *querier) eachShown(ctx context.Context, s *selection, visit func(labels.Labels, piece, []erasure) error) error {
	all, err := q.erasures()
	if err != nil {
		return err
	}
	return q.from.eachPiece(ctx, q.during(s.span), s, func(l labels.Labels, p piece) error {
		var own []erasure
		for _, e := range all {
			if !e.Concerns(*p.day) || !e.span().Overlaps(p.span) || !engine.Matches(e.matchers, l) {
				continue
			} else if e.span().Within(p.span) == p.span {
				return nil
			}
			own = append(own, e)
		}
		return visit(l, p, own)
	})
}

func (q *querier) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	span := q.span
	if hints != nil {
		span = bundle.Span{First: hints.Start, Last: hints.End}
	}
	set := &seriesSet{querier: q, ctx: ctx, span: span.Within(q.Shown), at: -1}
	if err := set.find(hints, matchers); err != nil {
		return storage.ErrSeriesSet(err)
	}
	slices.SortFunc(set.all, func(a, b *series) int {
		if sorted {
			return labels.Compare(a.labels, b.labels)
		}
		return a.compare(b.key)
	})
	for i, s := range set.all {
		s.place = i
	}
	return set
}

type seriesSet struct {
	*querier
	ctx   context.Context
	span  bundle.Span
	local storage.SeriesSet // it tells of a move or a deletion, also after its last series
	all   []*series
	at    int
}

// find lists the series of the objects and of the disk.
func (set *seriesSet) find(hints *storage.SelectHints, matchers []*labels.Matcher) error {
	found := map[labels.Labels]*series{}
	of := func(l labels.Labels) *series {
		if found[l] == nil {
			found[l] = &series{set: set, key: keyOf(l, set.ProducerLabel)}
			set.all = append(set.all, found[l])
		}
		return found[l]
	}
	var held meter.Peak
	var bytes int64
	set.mu.Lock()
	set.refunds = append(set.refunds, held.Release)
	set.mu.Unlock()
	err := set.eachShown(set.ctx, set.selecting(slices.Clone(matchers), set.span), func(l labels.Labels, p piece, erased []erasure) error {
		s := of(l)
		if s.pieces == nil {
			bytes += seriesBytes + int64(l.ByteSize())
		}
		s.pieces, bytes = append(s.pieces, p), bytes+pieceBytes
		for _, e := range erased {
			s.erased = append(s.erased, e.span().Within(p.span))
		}
		return held.Reach(set.ctx, bytes)
	})
	if err != nil {
		return err
	}
	for set.local = set.Querier.Select(set.ctx, false, hints, matchers...); set.local.Next(); {
		of(set.local.At().Labels()).local = set.local.At()
	}
	return set.local.Err()
}

func (set *seriesSet) Next() bool {
	set.at++
	return set.at < len(set.all)
}

func (set *seriesSet) At() storage.Series {
	s := set.all[set.at]
	if s.pieces == nil {
		return s.local
	}
	return s
}

func (set *seriesSet) Err() error                    { return set.local.Err() }
func (*seriesSet) Warnings() annotations.Annotations { return nil }

func (q *querier) LabelNames(ctx context.Context, hints *storage.LabelHints, matchers ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	found := map[string]bool{}
	err := q.eachShown(ctx, q.selecting(matchers, q.span.Within(q.Shown)), func(l labels.Labels, _ piece, _ []erasure) error {
		l.Range(func(l labels.Label) { note(found, l.Name) })
		return nil
	})
	local, _, failed := q.Querier.LabelNames(ctx, hints, matchers...)
	return union(found, local), nil, cmp.Or(err, failed)
}

func (q *querier) LabelValues(ctx context.Context, name string, hints *storage.LabelHints, matchers ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	found := map[string]bool{}
	var held meter.Peak
	defer held.Release()
	err := q.eachShown(ctx, q.selecting(matchers, q.span.Within(q.Shown)), func(l labels.Labels, _ piece, _ []erasure) error {
		note(found, l.Get(name))
		return held.Reach(ctx, int64(len(found))*pieceBytes)
	})
	local, _, failed := q.Querier.LabelValues(ctx, name, hints, matchers...)
	return union(found, local), nil, cmp.Or(err, failed)
}

// metrics returns the names that its series may have, in order. The first is "", for those that have none.
func (q *querier) metrics(ctx context.Context) ([]string, error) {
	found := map[string]bool{}
	err := q.from.eachRun(ctx, q.during(q.span), q.selecting(nil, q.span), func(r run, _ *listedPage) { note(found, r.metric) })
	local, _, failed := q.Querier.LabelValues(ctx, model.MetricNameLabel, nil)
	return append([]string{""}, union(found, local)...), cmp.Or(err, failed)
}

// note keeps a copy, so that a value does not hold all of its series' labels.
func note(found map[string]bool, text string) {
	if !found[text] {
		found[strings.Clone(text)] = true
	}
}

func union(found map[string]bool, more []string) []string {
	for _, text := range more {
		found[text] = true
	}
	delete(found, "")
	return slices.Sorted(maps.Keys(found))
}
