package tables

import (
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/partial"
	"vouch/internal/storage/roster"
)

// A collector could send partials that are not those of its samples. So a job sometimes computes a producer's steps
// from the samples all the same, and compares: always the first, and then ones that the collector cannot foresee.

// auditEvery is the mean number of a producer's jobs between two audits. Each audit costs what one job without partials does.
const auditEvery = 32

// A Dispute says that a collector's partial was not what its samples give.
type Dispute struct {
	Producer string
	Expr     string
	Step     int64
}

// Disputes returns those that no Distrust has settled yet.
func (t *Tables) Disputes() (all []Dispute) {
	for _, d := range t.disputes.Range {
		all = append(all, d.(Dispute))
	}
	return all
}

// Distrust has all of a producer's steps computed again from its samples, as of a position that is not yet published.
func (t *Tables) Distrust(from *roster.Producer, position uint64) {
	p, saved := t.producerFor(from), from.Saved()
	p.offers.Store(nil)
	p.untilAudit.Store(0)
	t.changeLog.add(changeEntry{change: change{p.index, true, saved.From + 1, saved.To}, position: position}, t.clock())
	t.disputes.Delete(p.id)
}

// audit makes each step whose partial would have been taken a unit of its own, with that partial as its claim.
func (j *Job) audit(units []unit, mine func(labels.Labels) bool) (all []unit) {
	for _, u := range units {
		for u.grid.Start <= u.grid.End {
			claim := &partial.StepStates{Kind: u.piece.table.view.Def.Merge.Kind}
			if _, ok := j.acceptOffer(u, mine, claim); !ok {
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

// AuditEvenly spaces the audits evenly, so that a simulation can be replayed. A forger could foresee those. It must come before any job.
func (t *Tables) AuditEvenly() { t.auditDraw = func() float64 { return 1 } }

// verify compares a unit's claim with what its samples have given.
func (j *Job) verify(u unit, r *partial.Result) {
	p := u.feeder.producer
	if r.Confirms(u.claim, u.grid.End) {
		p.untilAudit.Store(int32(j.auditDraw() * auditEvery))
	} else {
		j.disputes.Store(p.id, Dispute{p.id, u.piece.table.view.Text, u.grid.End})
	}
}

// auditIsDue counts one more job that has a producer's partials. A producer in dispute is not believed meanwhile.
func (t *Tables) auditIsDue(p *producer) bool {
	_, disputed := t.disputes.Load(p.id)
	if disputed || p.untilAudit.Load() <= 0 {
		return true
	}
	p.untilAudit.Add(-1)
	return false
}
