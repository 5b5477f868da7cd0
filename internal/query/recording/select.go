package recording

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sort"
	"unique"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/promql/engine"
	"vouch/internal/query/coverage"
	"vouch/internal/query/recording/tile"
)

// over returns the saved samples together with the rules' series, for evaluating the expression of a view that is filled.
func (v *View) over(saved storage.Queryable) storage.Queryable {
	return storage.QueryableFunc(func(mint, maxt int64) (storage.Querier, error) {
		return &querier{LabelQuerier: storage.NoopQuerier(), view: v, store: saved, times: tile.Span{From: mint, To: maxt}}, nil
	})
}

// Only is over for a view whose expression is one selector. Whatever is selected from it is taken for that one.
func (v *View) Only(saved storage.Queryable) storage.Queryable {
	return storage.QueryableFunc(func(mint, maxt int64) (storage.Querier, error) {
		return &querier{LabelQuerier: storage.NoopQuerier(), view: v, only: v.reads[0], store: saved, times: tile.Span{From: mint, To: maxt}}, nil
	})
}

type querier struct {
	storage.LabelQuerier
	view  *View
	only  *read
	store storage.Queryable
	times tile.Span
	saved storage.Querier // nil until a selector needs it
}

func (q *querier) Close() error {
	if q.saved == nil {
		return nil
	}
	return q.saved.Close()
}

func (q *querier) selectSaved(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers []*labels.Matcher) storage.SeriesSet {
	if q.saved == nil {
		saved, err := q.store.Querier(q.times.From, q.times.To)
		if err != nil {
			return storage.ErrSeriesSet(err)
		}
		q.saved = saved
	}
	return q.saved.Select(ctx, sorted, hints, ofSaved(matchers)...)
}

func ofSaved(matchers []*labels.Matcher) []*labels.Matcher {
	return slices.DeleteFunc(slices.Clone(matchers), func(m *labels.Matcher) bool { return m.Name == coverage.Recorded })
}

// findEarlier gives each series that has archived points of what was sent the time of its last saved sample in the lookback before a time.
func (q *querier) findEarlier(ctx context.Context, own []*selected, before int64, matchers []*labels.Matcher) error {
	archived := map[tile.SeriesID]*selected{}
	for _, s := range own {
		if slices.ContainsFunc(s.runs, func(r run) bool { return r.part.rule.Sent }) {
			archived[s.id] = s
		}
	}
	if len(archived) == 0 {
		return nil
	}
	saved, err := q.store.Querier(before-orLookback(0), before-1)
	if err != nil {
		return err
	}
	defer saved.Close()
	set := saved.Select(ctx, false, nil, ofSaved(matchers)...)
	for set.Next() {
		if s := archived[unique.Make(set.At().Labels())]; s != nil {
			it := set.At().Iterator(nil)
			for it.Next() != chunkenc.ValNone {
				s.earlier = it.AtT()
			}
			err = cmp.Or(err, it.Err())
		}
	}
	return cmp.Or(err, set.Err())
}

func (q *querier) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	rd := cmp.Or(q.only, q.view.readAt(matchers))
	if rd == nil && hints != nil && hints.Func == "info" {
		rd = q.view.readOfInfo()
	}
	if rd == nil {
		return q.selectSaved(ctx, sorted, hints, matchers)
	}
	times := q.times
	if hints != nil {
		times = tile.Span{From: hints.Start, To: hints.End}
	}
	own := rd.selected(matchers, times)
	if err := q.findEarlier(ctx, own, times.From, matchers); err != nil {
		return storage.ErrSeriesSet(err)
	}
	originals := rd.selectedOf(rd.originals, matchers, tile.Span{From: times.From - copyLag, To: times.To})
	set := &seriesList{}
	if rd.sent {
		var err error
		if own, set.rest, err = q.view.addSaved(rd, own, originals, q.selectSaved(ctx, false, hints, matchers)); err != nil {
			return storage.ErrSeriesSet(err)
		}
	}
	if q.only != nil {
		q.view.cutCopies(rd, own, originals)
	} else {
		var err error
		if own, err = q.view.withoutCopies(rd, own, originals); err != nil {
			return storage.ErrSeriesSet(err)
		}
	}
	unordered := len(set.rest)
	for _, s := range own {
		set.rest = append(set.rest, s)
	}
	if sorted {
		unordered = 0
	}
	// Every server must list the rules' series alike, in whatever order it has evaluated their steps.
	slices.SortFunc(set.rest[unordered:], func(a, b storage.Series) int { return labels.Compare(a.Labels(), b.Labels()) })
	return set
}

// readOfInfo returns all that the calls of info may look up, or nil. They make their selectors as they run.
func (v *View) readOfInfo() (all *read) {
	for _, rd := range v.reads {
		if rd != nil && rd.Info && all == nil {
			all = new(*rd)
		} else if rd != nil && rd.Info {
			all.parts = slices.Concat(all.parts, rd.parts)
			all.originals = slices.Concat(all.originals, rd.originals)
		}
	}
	if all != nil {
		all.sent = true
	}
	return all
}

// selected returns the series of a read that some matchers match, with at least their points at some times.
func (rd *read) selected(matchers []*labels.Matcher, times tile.Span) []*selected {
	return rd.selectedOf(rd.parts, matchers, times)
}

func (rd *read) selectedOf(parts []part, matchers []*labels.Matcher, times tile.Span) (found []*selected) {
	byID := map[tile.SeriesID]*selected{} // nil for those that do not match
	var last *selected                    // Most rules have one series, and a month has hundreds of tiles.
	for i := range parts {
		p := &parts[i]
		for j := range p.pieces {
			piece := &p.pieces[j]
			if piece.Start > times.To || piece.Start < times.From && rd.lastSeen(p, piece) < times.From {
				continue
			}
			for k := range piece.Series {
				s := &piece.Series[k]
				if len(s.Histograms) == 0 && s.Steps.And(piece.Steps).Empty() {
					continue
				}
				seen := last != nil && last.id == s.ID
				if !seen {
					last, seen = byID[s.ID]
				}
				if !seen {
					if engine.Matches(matchers, s.ID.Value()) {
						last = &selected{id: s.ID, read: rd, part: p, from: times.From, runs: make([]run, 0, min(len(p.pieces)-j, 1+1024/len(piece.Series)))}
						found = append(found, last)
					}
					byID[s.ID] = last
				}
				if last != nil {
					last.runs = append(last.runs, run{p, piece, s})
				}
			}
		}
		for s := range p.sent(matchers, times) {
			id := unique.Make(s.Metric)
			if byID[id] == nil {
				byID[id] = &selected{id: id, read: rd, part: p, from: times.From}
				found = append(found, byID[id])
			}
			byID[id].archived = append(byID[id].archived, s)
		}
	}
	return found
}

// sent yields what a part's blocks have, at some times, of the sent series that some matchers match.
func (p *part) sent(matchers []*labels.Matcher, times tile.Span) iter.Seq[promql.Series] {
	return func(yield func(promql.Series) bool) {
		for _, b := range p.pinned {
			for _, s := range b.Sent {
				s.Floats = between(s.Floats, times, func(p promql.FPoint) int64 { return p.T })
				s.Histograms = between(s.Histograms, times, func(p promql.HPoint) int64 { return p.T })
				if len(s.Floats)+len(s.Histograms) > 0 && engine.Matches(matchers, s.Metric) && !yield(s) {
					return
				}
			}
		}
	}
}

func between[P any](points []P, times tile.Span, timeOf func(P) int64) []P {
	first := func(t int64) int { return sort.Search(len(points), func(i int) bool { return timeOf(points[i]) >= t }) }
	return points[first(times.From):max(first(times.From), first(min(times.To, tile.Forever)+1))]
}

// lastSeen returns the last time at which a piece has a sample for a selector, or a stale marker that it heeds.
func (rd *read) lastSeen(p *part, piece *tile.Piece) int64 {
	next := piece.Time(piece.Steps.Last() + 1)
	if rd.isRange() {
		return next - p.rule.Interval
	}
	return next
}

type seriesList struct {
	at   storage.Series
	rest []storage.Series
}

func (l *seriesList) Next() bool {
	more := len(l.rest) > 0
	if more {
		l.at = l.rest[0]
		l.rest = l.rest[1:]
	}
	return more
}

func (l *seriesList) At() storage.Series              { return l.at }
func (*seriesList) Err() error                        { return nil }
func (*seriesList) Warnings() annotations.Annotations { return nil }
