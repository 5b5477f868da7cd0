package shard

import (
	"bytes"
	"slices"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/partial"
	"vouch/internal/promql/plan"
	"vouch/internal/storage/roster"
	"vouch/internal/wire/batch"
)

var nowhere = batch.Span{From: unwanted, To: batch.Never}

// advance merges a producer's partials for the steps that have become settled. It takes them from
// the collector's batch b, which may be nil, where they can be trusted, and repairs the rest.
func (s *Shard) advance(p *roster.Producer, b *batch.Batch) error {
	w := s.worker(p)
	span := batch.Span{From: w.summarized, To: p.Settled(s.roster.Clock())}
	if span.To <= span.From {
		return nil
	}
	if err := s.bind(w); err != nil {
		return err
	}
	w.summarized = span.To
	if span.To < w.next {
		return nil
	}
	s.revising = s.revising || span.From < w.exposed
	sent := s.sent
	defer clear(sent)
	if b != nil {
		if len(b.Partials) > maxKeptMap {
			sent = map[sentKey]*batch.Partial{}
		}
		for i, part := range b.Partials {
			sent[sentKey{part.View, part.Step}] = &b.Partials[i]
		}
	}
	repaired, vouched := false, false
	w.next = unwanted
	err := s.evaluate(w, func(t *task) batch.Span {
		step, rest := t.View.Def.Step, span
		w.next = min(w.next, partial.Floor(span.To, step)+step)
		for at := partial.Floor(span.From, step) + step; at <= span.To && len(sent) > 0; at += step {
			part := sent[sentKey{t.View.ID, at}]
			if part == nil {
				break
			} else if !s.accept(w, t, part, b.Since) {
				s.work.rejected.Add(1)
				break
			}
			s.work.accepted.Add(1)
			rest.From, vouched = at, true
		}
		return rest
	}, func(t *task, g engine.Grid, r *partial.Result) {
		repaired = true
		s.addAll(t, g, r)
	})
	if repaired {
		s.work.repairs.Add(1)
	}
	if repaired || vouched {
		p.SetRepaired(repaired)
	}
	return err
}

type sentKey struct {
	view plan.ID
	step int64
}

// accept merges a collector's partial if it was computed from exactly the saved samples.
func (s *Shard) accept(w *worker, t *task, part *batch.Partial, since int64) bool {
	def := t.View.Def
	if from := part.Step - def.Reach; from < since || !w.Vouches(from) || part.Step < s.since(t.table, w) {
		return false
	}
	floats, err := partial.Rows(part.Rows).Check(def.Merge.Kind, &s.state)
	if err != nil || !s.admitGroups(w, t, part) {
		return false
	}
	if floats {
		s.note(t.table, t.Notes, engine.Grid{Start: part.Step, End: part.Step})
	}
	s.add(t.table, part.Step, part.Rows)
	w.trusted = max(w.trusted, part.Step)
	return true
}

// admitGroups gives the table the labels of a partial's groups, and keeps a collector from speaking
// for a group outside its series or, where only the engine could tell, for another producer.
// A query that does rewrite the producer label may lose the collector's help.
func (s *Shard) admitGroups(w *worker, t *task, part *batch.Partial) bool {
	t.checkNames()
	unnamed, ok := t.Yields(part.Rows, w.names, nil)
	s.name(t.table, unnamed)
	if t.KnowsGroups() {
		return ok
	}
	s.name(t.table, part.Groups)
	ok = true
	partial.Rows(part.Rows).Groups(func(group uint64) {
		name, known := t.table.names[group]
		producer := name.Get(s.label)
		ok = ok && known && (producer == "" || producer == w.ID)
	})
	return ok
}

// revise calls save, which adds samples under steps that are already summarized, and replaces the
// producer's partials there. The old ones are not kept, but computed again before the samples land.
func (s *Shard) revise(w *worker, samples []roster.Sample, save func()) error {
	s.revising = true
	s.work.revisions.Add(1)
	s.added = spansBySeries(s.added[:0], samples)
	touched := func(t *task) batch.Span {
		def, span := t.View.Def, nowhere
		for _, i := range t.Series {
			if int(i) < len(s.added) {
				span = batch.Span{From: min(span.From, s.added[i].From), To: max(span.To, s.added[i].To)}
			}
		}
		if span == nowhere {
			return nowhere
		}
		return batch.Span{From: span.From + def.Lag, To: min(w.summarized, span.To+def.Reach-1)}
	}
	type former struct {
		rows    partial.Rows
		fragile bool
	}
	old := map[cellKey]former{}
	err := s.evaluate(w, touched, func(t *task, g engine.Grid, r *partial.Result) {
		for i := range g.Len() {
			if rows := r.Rows(i); len(rows) > 0 || r.Fragile {
				old[cellKey{t.table, g.At(i)}] = former{slices.Clone(rows), r.Fragile}
			}
		}
	})
	save()
	if err != nil {
		return err
	}
	// Samples are only ever added, so this pass visits every step that the first one did.
	return s.evaluate(w, touched, func(t *task, g engine.Grid, r *partial.Result) {
		for i := range g.Len() {
			switch step, before := g.At(i), old[cellKey{t.table, g.At(i)}]; {
			case !before.fragile && bytes.Equal(before.rows, r.Rows(i)):
			case before.fragile || step <= w.trusted: // A collector on another kind of processor may have rounded differently.
				s.markRebuild(t.table, step)
			default:
				s.replace(t.table, step, before.rows, r.Rows(i))
			}
		}
	})
}

// spansBySeries appends the span of each series' samples, up to the last series that has any.
func spansBySeries(spans []batch.Span, samples []roster.Sample) []batch.Span {
	for i := range samples {
		sample := &samples[i]
		for len(spans) <= int(sample.Series) {
			spans = append(spans, nowhere)
		}
		spans[sample.Series] = widen(spans[sample.Series], sample.T, sample.T)
	}
	return spans
}

func (s *Shard) markRebuild(t *table, step int64) {
	span, ok := s.rebuilds[t]
	if !ok {
		span = nowhere
	}
	s.rebuilds[t] = widen(span, step, step)
}

// rebuild computes afresh the cells from which a partial could not be taken back, such as a
// maximum. That is as rare as a producer holding the maximum, so it costs about one more repair.
func (s *Shard) rebuild() error {
	if len(s.rebuilds) == 0 {
		return nil
	}
	defer clear(s.rebuilds)
	s.work.rebuilds.Add(uint64(len(s.rebuilds)))
	for _, p := range s.roster.Producers() { // Only then do the tables know all who feed them.
		if err := s.bind(s.worker(p)); err != nil {
			return err
		}
	}
	var feeders []int32
	for t, span := range s.rebuilds {
		feeders = append(feeders, t.feeders...)
		for g, i := partial.Steps(span.From, span.To, t.view.Def.Step), 0; i < g.Len() && !t.closed; i++ {
			s.set(t, s.edit(t, g.At(i)), nil)
		}
	}
	slices.Sort(feeders)
	for _, i := range slices.Compact(feeders) {
		w := s.workers[i]
		if err := s.evaluate(w, func(t *task) batch.Span {
			if span, ok := s.rebuilds[t.table]; ok {
				return batch.Span{From: span.From, To: min(span.To, w.summarized)}
			}
			return nowhere
		}, s.addAll); err != nil {
			return err
		}
	}
	return nil
}
