package recording

import (
	"vouch/internal/query/recording/tile"
	"vouch/internal/sched/meter"
)

// withoutOverLimit leaves out the steps that have been too large, so that they are tried again.
func withoutOverLimit(row tile.Row) tile.Row {
	rest := row
	for _, t := range row {
		for n, steps := range t.Notes {
			if n.OverLimit && !steps.Empty() {
				rest = rest.Without(tile.Span{From: t.Time(steps.First()), To: t.Time(steps.Last())})
			}
		}
	}
	return rest
}

// checkLimits fails if a rule would be computed from a step of another that has been too large.
func (v *View) checkLimits(p *part) error {
	for i := 0; v.reader != nil && i < len(p.pieces); i++ {
		for n, steps := range p.pieces[i].Notes {
			if n.OverLimit && !steps.And(p.pieces[i].Steps).Empty() {
				return meter.Exceeded("it reads a step of the recording rule %s that is too large; narrow that rule", p.rule.Name)
			}
		}
	}
	return nil
}
