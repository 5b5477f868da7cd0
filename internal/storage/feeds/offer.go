package feeds

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/cells"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/partial"
	"vouch/internal/wire/batch"
)

// An offerReader looks into one producer's offers, at just the steps that a job asks for.
type offerReader struct {
	partial.Acceptor
	offers  []offer
	since   int64 // they are all from exactly the saved samples after this time
	steps   []int64
	readers []partial.Reader // for each of those
}

// reset keeps the offers that had come by a position.
func (r *offerReader) reset(offers []offer, position uint64) {
	r.offers, r.since, r.steps, r.readers = r.offers[:0], batch.Never, r.steps[:0], r.readers[:0]
	for _, o := range offers {
		if o.position <= position {
			r.offers, r.since = append(r.offers, o), max(r.since, o.since)
		}
	}
}

// at returns nil if nothing is offered for a step.
func (r *offerReader) at(step int64) *partial.Reader {
	if i := slices.Index(r.steps, step); i >= 0 {
		return &r.readers[i]
	}
	for _, o := range r.offers {
		if i, found := slices.BinarySearchFunc(o.partials, step, func(p batch.Partials, t int64) int { return cmp.Compare(p.Step, t) }); found {
			r.steps, r.readers = append(r.steps, step), slices.Grow(r.readers, 1)[:len(r.readers)+1]
			reader := &r.readers[len(r.readers)-1]
			reader.Reset(&o.partials[i])
			return reader
		}
	}
	return nil
}

// takeOffers merges the partials that a producer's collector has sent, and returns the units that are left.
func (e *Evaluator) takeOffers(units []unit) []unit {
	p := e.producer
	offers := p.offers.Load()
	if offers == nil {
		return units
	}
	e.offers.reset(*offers, e.task.Position)
	mine := func(l labels.Labels) bool { return cmp.Or(l.Get(e.cfg.ProducerLabel), p.id) == p.id }
	if e.auditIsDue(p) {
		return e.audit(units, mine)
	}
	left := units[:0]
	for _, u := range units {
		for u.grid.Start <= u.grid.End && e.takeOffer(u, mine) {
			u.grid.End -= u.grid.Step
		}
		if u.grid.Start <= u.grid.End {
			left = append(left, u)
		}
	}
	return left
}

// takeOffer merges the partial for a unit's last step, if that was computed from exactly the saved samples.
func (e *Evaluator) takeOffer(u unit, mine func(labels.Labels) bool) bool {
	notes, ok := e.acceptOffer(u, mine, cells.ByKey{Patch: u.patch})
	for _, note := range notes {
		u.patch.Note(note, engine.Grid{Start: u.grid.End, End: u.grid.End})
	}
	return ok
}

// acceptOffer adds such a partial to a sink, and returns the annotations that go with it.
func (e *Evaluator) acceptOffer(u unit, mine func(labels.Labels) bool, sink partial.Sink) (_ []partial.Annotation, ok bool) {
	view, step := u.target.View, u.grid.End
	reader := e.offers.at(step)
	if reader == nil || u.position != e.task.Position {
		return nil, false
	}
	sent, found := reader.Find(view.ID)
	if !found {
		return nil, false
	}
	task, floats := u.task(), false
	if step-view.Def.Reach >= e.offers.since {
		floats, ok = e.offers.Accept(&task, sent, mine, sink)
	}
	if !ok {
		e.counts.rejected.Add(1)
		return nil, false
	}
	e.counts.accepted.Add(1)
	if !floats {
		return nil, true
	}
	return task.Annotations, true
}
