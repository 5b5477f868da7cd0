package check

import (
	"errors"
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"vouch/tools/scale/world"
)

// The API's defaults, which every query of a run takes.
const (
	maxStaleness = 60_000
	maxError     = 0.01
	downAfter    = 15 * 60_000
)

// certificate checks what an answer says of itself.
func (a *answer) certificate() error {
	c := a.Certificate
	for _, check := range c.Checks {
		if !check.OK && c.Source == "summary" {
			return fmt.Errorf("certificate: from summaries, although the check %q failed", check.Name)
		}
	}
	switch {
	case !slices.Contains([]string{"summary", "exact", "mixed"}, c.Source) || c.Cut == "" || c.Plan == 0 || len(a.Infos) == 0:
		return errors.New("certificate: no source, cut, plan or infos")
	case c.Error.Bound > maxError || c.Error.Confidence != 1:
		return fmt.Errorf("certificate: the error %v is more than was allowed", c.Error)
	case c.Producers.AbsentCount != len(a.through) || c.WithheldCount > len(c.Withheld):
		return errors.New("certificate: it is full, but does not list all that it counts")
	case len(a.Warnings) == 0 && len(a.through)+len(c.Withheld) > 0:
		return errors.New("certificate: absence without a warning")
	case a.End-int64(c.Watermark) > maxStaleness:
		return fmt.Errorf("fresh: it is %d ms stale", a.End-int64(c.Watermark))
	}
	return nil
}

// named requires that everyone is accounted for, that the absent lack nothing that had been acknowledged,
// and that the others have no gap. That those lack nothing which was saved is left to the values.
func (a *answer) named() error {
	if c := a.Certificate.Producers; c.Required+c.AbsentCount < len(a.feeders) {
		return fmt.Errorf("named: %d are complete and %d absent, but %d can match", c.Required, c.AbsentCount, len(a.feeders))
	}
	asked := a.Asked.UnixMilli()
	for _, p := range a.feeders {
		through, absent := a.through[p.Name]
		if !absent {
			if at, lost := a.readsLost(p); lost {
				return fmt.Errorf("named: %s is not named, but its scrape at %d never came", p.Name, at)
			}
			continue
		}
		for _, scrape := range p.saved(through+1, asked) {
			if p.ledger.AckedBy(p.Host, scrape, asked) {
				return fmt.Errorf("named: %s is absent after %d, but its scrape at %d had been acknowledged", p.Name, through, p.TimeOf(scrape))
			}
		}
	}
	return nil
}

// readsLost returns the time of a scrape that some step would have read, and that is lost between two saved ones.
// No count misses a host that is back after such a gap, and the values are right without the scrape.
func (a *answer) readsLost(p *producer) (at int64, lost bool) {
	if a.aboutPresence() { // The collector stamps `up` itself, so the ledger does not have it.
		return 0, false
	}
	parser.Inspect(a.expr, func(node parser.Node, path []parser.Node) error {
		selector, ok := node.(*parser.VectorSelector)
		if !ok || !p.matches(selector.LabelMatchers) {
			return nil
		}
		window := int64(world.Interval) // An instant reads the newest scrape.
		for _, outer := range path {
			switch outer := outer.(type) {
			case *parser.MatrixSelector:
				window = outer.Range.Milliseconds()
			case *parser.SubqueryExpr: // It reads at steps of its own.
				return nil
			}
		}
		for _, step := range a.Steps {
			t := step - selector.OriginalOffset.Milliseconds()
			if scrape, found := p.ledger.Lost(p.ScrapeAt(t-window)+1, p.ScrapeAt(t)); found {
				at, lost = p.TimeOf(scrape), true
			}
		}
		return nil
	})
	return at, lost
}
