package feeds

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/cells"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/partial"
	"vouch/internal/promql/plan"
	"vouch/internal/promql/shape"
	"vouch/internal/wire/batch"
)

// An offerReader looks into one producer's offers, at just the steps that a job asks for.
type offerReader struct {
	partial.Acceptor
	offers  []offer
	since   int64 // they are all from exactly the saved samples after this time
	steps   []int64
	readers []partial.Reader // for each of those

	left     map[*cells.Patch]engine.Grid // the steps before those that were taken, of the patches that have had any
	accepted int                          // of the producer in hand

	claimed, own cells.Sheet // of an audit
}

// reset keeps the offers that had come by a position.
func (r *offerReader) reset(offers []offer, position uint64) {
	if r.left == nil {
		r.left = map[*cells.Patch]engine.Grid{}
	}
	r.offers = r.offers[:0]
	r.since = batch.Never
	r.steps = r.steps[:0]
	r.readers = r.readers[:0]
	for _, o := range offers {
		if o.position <= position {
			r.offers = append(r.offers, o)
			r.since = max(r.since, o.since)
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

// takeOffers merges the partials that a producer's collector has sent.
func (e *Evaluator) takeOffers(names shape.List) {
	r := &e.offers
	k := &e.desk.kept
	clear(r.left)
	offers := e.producer.offers.Load()
	if offers == nil || e.task.Desk != ForPlan { // Collectors know only the plan.
		return
	}
	r.reset(*offers, e.task.Position)
	if k.expected == nil {
		k.expected = partial.Expect(k.program.Feeds(names))
	}
	if e.auditIsDue(e.producer) && !e.audit(names) {
		return
	}
	accepted, rejected := e.acceptOffers(e.Fresh.Of)
	r.accepted += accepted
	e.counts.accepted.Add(uint64(accepted))
	e.counts.rejected.Add(uint64(rejected))
}

// acceptOffers adds to each view's patch the partials of its last steps, as far as those were computed from exactly the saved samples.
func (e *Evaluator) acceptOffers(patchOf func(*cells.View) *cells.Patch) (accepted, rejected int) {
	r := &e.offers
	id := e.producer.id
	mine := func(l labels.Labels) bool { return cmp.Or(l.Get(e.cfg.ProducerLabel), id) == id }
	for i := range e.desk.kept.expected {
		x := &e.desk.kept.expected[i]
		patch := patchOf(x.View)
		if patch == nil {
			continue
		}
		for g := e.stepsFed(patch, patch.Grid); g.Start <= g.End; {
			sent, found := r.find(x.View.ID, g.End)
			if !found {
				break
			}
			if g.End-x.View.Def.Reach < r.since || !r.Accept(x, sent, mine, patch) {
				rejected++
				break
			}
			accepted++
			g.End -= g.Step
			r.left[patch] = g
		}
	}
	return accepted, rejected
}

func (r *offerReader) find(view plan.ID, step int64) (_ partial.Sent, found bool) {
	if reader := r.at(step); reader != nil {
		return reader.Find(view)
	}
	return partial.Sent{}, false
}
