package feeds

import (
	"vouch/internal/promql/cells"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/partial"
	"vouch/internal/promql/shape"
	"vouch/internal/roster"
)

// A collector could send partials that are not those of its samples. So a task sometimes computes a producer's steps
// from the samples all the same, and compares: always the first, and then ones that the collector cannot foresee.

// auditEvery is the mean number of a producer's tasks between two audits. Each audit costs what one task without partials does.
const auditEvery = 32

// A Dispute says that a collector's partial was not what its samples give.
type Dispute struct {
	Producer string
	Expr     string
	Step     int64
}

// Disputes returns those that no Distrust has settled yet.
func (f *Feeds) Disputes() (all []Dispute) {
	for _, d := range f.disputes.Range {
		all = append(all, d.(Dispute))
	}
	return all
}

// Distrust has all of a producer's steps computed again from its samples, as of a position that is not yet published.
func (f *Feeds) Distrust(from *roster.Producer, position uint64) {
	p := f.producerFor(from)
	saved := from.Saved()
	p.offers.Store(nil)
	p.untilAudit.Store(0)
	f.unlisted = append(f.unlisted, changeEntry{Change: Change{p.index, true, saved.From + 1, saved.To}, position: position})
	f.ListChanges() // The position may be published already.
	f.disputes.Delete(p.id)
}

// audit computes the steps whose partials would be taken, and reports whether they may be.
func (e *Evaluator) audit(names shape.List) (confirmed bool) {
	r := &e.offers
	p := e.producer
	defer r.claimed.Reset()
	defer r.own.Reset()
	defer clear(r.left)
	r.own.Limits = e.Fresh.Limits
	e.acceptOffers(func(v *cells.View) *cells.Patch {
		if fresh := e.Fresh.Of(v); fresh != nil {
			return r.claimed.Add(v, fresh.Grid)
		}
		return nil
	})
	for _, claimed := range r.claimed.Patches() {
		if _, anyTaken := r.left[claimed]; anyTaken {
			r.own.Add(claimed.View, claimed.Grid)
		}
	}
	if len(r.own.Patches()) == 0 {
		return true
	}
	pass := e.passAt(e.task.Position, names, &r.own)
	pass.Narrow = func(own *cells.Patch, g engine.Grid) engine.Grid {
		g = e.stepsFed(own, g)
		g.Start = r.left[r.claimed.Of(own.View)].End + g.Step
		return g
	}
	e.frame.Run(&e.desk.kept.program, names, pass)
	for _, own := range r.own.Patches() {
		if own.Failed() || own.Failure != nil { // The task will meet the same trouble, and note it.
			return false
		}
		if !partial.Confirms(own, r.claimed.Of(own.View)) {
			e.disputes.Store(p.id, Dispute{p.id, own.View.Text, e.stepsFed(own, own.Grid).End})
			return false
		}
	}
	p.untilAudit.Store(int32(e.auditDraw() * auditEvery))
	return true
}

// AuditEvenly spaces the audits evenly, so that a simulation can be replayed. A forger could foresee those. It must come before any task.
func (f *Feeds) AuditEvenly() { f.auditDraw = func() float64 { return 1 } }

// auditIsDue counts one more task that has a producer's partials. A producer in dispute is not believed meanwhile.
func (f *Feeds) auditIsDue(p *producer) bool {
	_, disputed := f.disputes.Load(p.id)
	if disputed || p.untilAudit.Load() <= 0 {
		return true
	}
	p.untilAudit.Add(-1)
	return false
}
