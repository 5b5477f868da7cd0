// Package senders gives selectors on __sender__ what each sender has sent, and keeps hidden series from all other selectors.
//
// A sender's samples of a series are in two places: those that it has published are in the ordinary series, and the
// rest in a hidden one; see package publish. x{__sender__="a"} merges the two.
package senders

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/promql/engine"
	"vouch/internal/roster/publish"
	"vouch/internal/wire/batch"
)

// A Register knows a shard's senders. Any goroutine may ask it.
type Register interface {
	// Owners says who has published a series' samples.
	Owners(series labels.Labels) publish.Owners
	// SenderName returns the name that people know a sender by, given that under which its samples are stored.
	SenderName(stored string) string
}

var (
	published = labels.MustNewMatcher(labels.MatchEqual, engine.SenderLabel, "")
	hidden    = labels.MustNewMatcher(labels.MatchNotEqual, engine.SenderLabel, "")
)

// Read returns a selector for all that the raw store reads for a query's.
func Read(selector []*labels.Matcher) []*labels.Matcher {
	if engine.SelectsSenders(selector) {
		return engine.AnySender(selector)
	}
	return onlyPublished(selector)
}

func onlyPublished(selector []*labels.Matcher) []*labels.Matcher {
	return append(slices.Clip(selector), published)
}

// SeesOnlyPublished reports whether a selector that this package has passed on leaves out the hidden series.
func SeesOnlyPublished(selector []*labels.Matcher) bool { return slices.Contains(selector, published) }

// Over returns a raw store as queries are to see it.
func Over(raw storage.Queryable, register Register) storage.Queryable {
	return storage.QueryableFunc(func(mint, maxt int64) (storage.Querier, error) {
		q, err := raw.Querier(mint, maxt)
		if err != nil {
			return nil, err
		}
		return &querier{raw: raw, register: register, mint: mint, maxt: maxt, published: q}, nil
	})
}

type querier struct {
	raw        storage.Queryable
	register   Register
	mint, maxt int64
	// Each reads ahead among its own series, and would lose that if it had to take turns. hidden is nil until it is needed.
	published, hidden storage.Querier
}

func (q *querier) Close() error {
	if q.hidden == nil {
		return q.published.Close()
	}
	return errors.Join(q.published.Close(), q.hidden.Close())
}

func (q *querier) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, selector ...*labels.Matcher) storage.SeriesSet {
	if !engine.SelectsSenders(selector) {
		return q.published.Select(ctx, sorted, hints, onlyPublished(selector)...)
	}
	set, err := q.selectSent(ctx, hints, selector)
	if err != nil {
		return storage.ErrSeriesSet(err)
	}
	return set
}

// selectSent returns a series for each sender of each selected one, in order.
func (q *querier) selectSent(ctx context.Context, hints *storage.SelectHints, selector []*labels.Matcher) (_ *sentSet, err error) {
	if q.hidden == nil {
		if q.hidden, err = q.raw.Querier(q.mint, q.maxt); err != nil {
			return nil, err
		}
	}
	times := &storage.SelectHints{Start: q.mint, End: q.maxt}
	if hints != nil {
		times.Start = hints.Start
		times.End = hints.End
	}
	found := gathering{register: q.register, series: map[labels.Labels]*sentSeries{}}
	rest := engine.AnySender(selector)
	for _, m := range selector {
		if m.Name == engine.SenderLabel {
			found.wanted = append(found.wanted, m)
		}
	}
	kept := q.hidden.Select(ctx, false, times, append(slices.Clip(rest), hidden)...)
	for kept.Next() {
		if s := found.of(kept.At().Labels(), kept.At().Labels().Get(engine.SenderLabel)); s != nil {
			s.hidden = append(s.hidden, kept.At())
		}
	}
	shown := q.published.Select(ctx, false, times, onlyPublished(rest)...)
	for err == nil && shown.Next() {
		err = found.divide(shown.At(), batch.Span{From: max(times.Start, batch.Never+1) - 1, To: times.End})
	}
	all := slices.SortedFunc(maps.Values(found.series), func(a, b *sentSeries) int { return labels.Compare(a.labels, b.labels) })
	set := &sentSet{rest: all, sources: [2]storage.SeriesSet{kept, shown}}
	return set, cmp.Or(err, set.Err())
}

func (q *querier) LabelNames(ctx context.Context, hints *storage.LabelHints, selector ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	if !engine.SelectsSenders(selector) {
		return q.published.LabelNames(ctx, hints, onlyPublished(selector)...)
	}
	return q.list(ctx, selector, func(l labels.Label) string { return l.Name })
}

func (q *querier) LabelValues(ctx context.Context, name string, hints *storage.LabelHints, selector ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	if !engine.SelectsSenders(selector) {
		return q.published.LabelValues(ctx, name, hints, onlyPublished(selector)...)
	}
	return q.list(ctx, selector, func(l labels.Label) string {
		if l.Name != name {
			return ""
		}
		return l.Value
	})
}

// list returns, in order, the texts that pick finds in the selected series' labels.
func (q *querier) list(ctx context.Context, selector []*labels.Matcher, pick func(labels.Label) string) ([]string, annotations.Annotations, error) {
	set, err := q.selectSent(ctx, nil, selector)
	if err != nil {
		return nil, nil, err
	}
	texts := map[string]bool{}
	for _, s := range set.rest {
		s.labels.Range(func(l labels.Label) { texts[pick(l)] = true })
	}
	delete(texts, "")
	return slices.Sorted(maps.Keys(texts)), nil, nil
}
