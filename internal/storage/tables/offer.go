package tables

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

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
func (j *Job) takeOffers(units []unit) []unit {
	p := units[0].feeder.producer
	offers := p.offers.Load()
	if offers == nil {
		return units
	}
	j.offers.reset(*offers, j.position)
	mine := func(l labels.Labels) bool { return cmp.Or(l.Get(j.cfg.ProducerLabel), p.id) == p.id }
	if j.auditIsDue(p) {
		return j.audit(units, mine)
	}
	left := units[:0]
	for _, u := range units {
		for u.grid.Start <= u.grid.End && j.takeOffer(u, mine) {
			u.grid.End -= u.grid.Step
		}
		if u.grid.Start <= u.grid.End {
			left = append(left, u)
		}
	}
	return left
}

// takeOffer merges the partial for a unit's last step, if that was computed from exactly the saved samples.
func (j *Job) takeOffer(u unit, mine func(labels.Labels) bool) bool {
	notes, ok := j.acceptOffer(u, mine, &u.piece.fresh)
	for _, note := range notes {
		u.piece.fresh.Note(note, engine.Grid{Start: u.grid.End, End: u.grid.End})
	}
	return ok
}

// acceptOffer adds such a partial to a sink, and returns the annotations that go with it.
func (j *Job) acceptOffer(u unit, mine func(labels.Labels) bool, sink partial.Sink) (_ []partial.Annotation, ok bool) {
	view, step := u.piece.table.view, u.grid.End
	reader := j.offers.at(step)
	if reader == nil || u.position != j.position {
		return nil, false
	}
	sent, found := reader.Find(view.ID)
	if !found {
		return nil, false
	}
	task, floats := j.task(u), false
	if step-view.Def.Reach >= j.offers.since {
		floats, ok = j.offers.Accept(&task, sent, mine, sink)
	}
	if !ok {
		j.counts.rejected.Add(1)
		return nil, false
	}
	j.counts.accepted.Add(1)
	if !floats {
		return nil, true
	}
	return task.Annotations, true
}
