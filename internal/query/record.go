package query

import (
	"context"
	"errors"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query/archive"
	"vouch/internal/storage/roster"
	"vouch/internal/wire/batch"
)

// Record answers a range query in the form of an archive's block, whose usual min_coverage is the request's.
// It reads no archive itself, and no sketch. The answer is as from Query, but that nothing is withheld from it.
func (e *Engine) Record(ctx context.Context, req Request) (*archive.Contents, *Answer, error) {
	c := &archive.Contents{Least: req.MinCoverage}
	req.MinCoverage, req.MaxError, req.Source, req.Limit, req.record = 0, 0, certificate.Auto, 0, c
	answer, err := e.answer(ctx, req)
	if err != nil {
		return nil, answer, err
	}
	c.Series, c.Required = engine.ToMatrix(answer.Value), answer.Certificate.Producers.Required
	return c, answer, nil
}

// record notes how far the steps read, who is absent at which, and what would be withheld.
func (a *attempt) record(c *archive.Contents) error {
	a.narrow()
	if a.grid.Len() == 0 {
		return nil
	}
	rule, g := a.coverageRule(), a.grid
	if rule == nil {
		return errors.New("its coverage cannot be judged")
	}
	window, _ := rule.Windows(engine.Grid{Start: g.End, End: g.End})
	if window.From <= window.To {
		c.Back, c.Ahead = g.End-window.From, window.To-g.End
	}
	if a.evidence.Missing == 0 {
		return nil
	}
	c.Usual, _ = rule.Withhold(&a.query.selectorState.coverage, a.completeness, c.Least, g)
	c.Usual = append(c.Usual, a.byValue...)
	c.Strict, _ = rule.Withhold(&a.query.selectorState.coverage, a.completeness, 1, g)
	// An absence bears on the steps whose windows overlap it. The last step's say how far those reach.
	for p := range a.completeness.Absent {
		for _, m := range p.Missing {
			span := batch.Span{From: m.From, To: batch.Forever}
			if m.Of != nil {
				span = m.Of.Span
			}
			c.Absent = append(c.Absent, archive.Absence{
				Absent: entryOf(p),
				From:   max(span.From, 0) + g.End - window.To + 1,
				To:     min(span.To, window.To) + g.End - window.From - 1,
			})
		}
	}
	return a.expired(a.completeness.Err)
}

func entryOf(p roster.Absentee) certificate.Absent {
	state, only := p.Describe()
	return certificate.Absent{ID: p.ID, Through: certificate.Seconds(max(p.Through, 0)), State: state, Labels: only, Member: p.Member}
}
