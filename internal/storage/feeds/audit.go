package feeds

import (
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/partial"
	"vouch/internal/storage/roster"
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
	p, saved := f.producerFor(from), from.Saved()
	p.offers.Store(nil)
	p.untilAudit.Store(0)
	f.changeLog.add(changeEntry{Change: Change{p.index, true, saved.From + 1, saved.To}, position: position}, f.Clock())
	f.disputes.Delete(p.id)
}

// audit makes each step whose partial would have been taken a unit of its own, with that partial as its claim.
func (e *Evaluator) audit(units []unit, mine func(labels.Labels) bool) (all []unit) {
	for _, u := range units {
		for u.grid.Start <= u.grid.End {
			claim := &partial.StepStates{Kind: u.target.View.Def.Merge.Kind}
			if _, ok := e.acceptOffer(u, mine, claim); !ok {
				break
			}
			last := u
			last.grid.Start = u.grid.End
			last.claim = claim
			all = append(all, last)
			u.grid.End -= u.grid.Step
		}
		if u.grid.Start <= u.grid.End {
			all = append(all, u)
		}
	}
	return all
}

// AuditEvenly spaces the audits evenly, so that a simulation can be replayed. A forger could foresee those. It must come before any task.
func (f *Feeds) AuditEvenly() { f.auditDraw = func() float64 { return 1 } }

// verify compares a unit's claim with what its samples have given.
func (e *Evaluator) verify(u unit, r *partial.Result) {
	p := e.producer
	if r.Confirms(u.claim, u.grid.End) {
		p.untilAudit.Store(int32(e.auditDraw() * auditEvery))
	} else {
		e.disputes.Store(p.id, Dispute{p.id, u.target.View.Text, u.grid.End})
	}
}

// auditIsDue counts one more task that has a producer's partials. A producer in dispute is not believed meanwhile.
func (f *Feeds) auditIsDue(p *producer) bool {
	_, disputed := f.disputes.Load(p.id)
	if disputed || p.untilAudit.Load() <= 0 {
		return true
	}
	p.untilAudit.Add(-1)
	return false
}
