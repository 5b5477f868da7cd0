package ruler

import (
	"cmp"
	"context"

	"vouch/internal/promql/engine"
	"vouch/internal/query/recording/pinned"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/ruler/alert"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/batch"
)

// A term that has ended is closed once its samples have expired: its text is dropped, and all its steps are fixed.
// Samples can come for those again if the retention is raised.

// close closes the term if it is time.
func (p *pinning) close(ctx context.Context) error {
	until := p.term().Until
	if until == 0 || until >= p.cfg.Horizon() {
		return nil
	}
	read, _, err := p.read(ctx)
	if err != nil {
		return err
	}
	return p.submit(ctx, alert.Record{Repin: &pinned.Revision{Term: p.rule.Term, Closes: until, Read: read}})
}

// read returns what the term's steps read, and the hash of its selectors.
func (p *pinning) read(ctx context.Context) (_ *pinned.Read, inputs uint64, _ error) {
	selectors, inputs, err := p.inputs(ctx)
	back, ahead := p.reach()
	read := &pinned.Read{Back: max(back, p.rule.Query.Reach.Back), Ahead: ahead}
	for _, matchers := range selectors {
		read.Selectors = append(read.Selectors, rulebook.Selector(matchers))
	}
	return read, inputs, err
}

// closedSteps returns the steps of a term that is closed, and what they read. Format 7 did not keep that.
func (p *pinning) closedSteps() (pinned.Steps, *pinned.Read) {
	term := p.term()
	if len(term.Blocks) == 0 || p.rule.Term.IsArchive() { // The later terms of an archive's name stand for it.
		return pinned.Steps{}, new(pinned.Read)
	}
	anything := &pinned.Read{Selectors: []string{`{__name__!=""}`}, Back: engine.Lookback.Milliseconds()}
	return pinned.Steps{From: term.Blocks[0].From, To: term.Through()}, cmp.Or(term.Read, anything)
}

// fixedOnceClosed is fixedSteps for a term that is closed.
func (p *pinning) fixedOnceClosed(samples batch.Span) []apiv1.FixedSteps {
	steps, read := p.closedSteps()
	if steps = steps.Within(readersOf(samples, read)); steps.Empty() {
		return nil
	}
	return []apiv1.FixedSteps{p.describe(read, fixedPart{Steps: steps, why: "the rule has been edited or deleted since, and their samples had expired"})}
}

// watchClosed names the steps of a closed term that anybody's samples may have come for.
func (p *pinning) watchClosed(ctx context.Context) error {
	steps, read := p.closedSteps()
	if kept := p.cfg.Retention().Milliseconds(); kept > 0 { // An older sample is refused.
		steps.From = max(steps.From, p.cfg.Engine.Now()-kept-read.Ahead)
	}
	if steps.Empty() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, editTimeout)
	defer cancel()
	shards, err := p.cfg.Engine.Shards(ctx)
	if err != nil {
		return err
	}
	after := positionsOf(shards)
	copy(after, p.term().Watched)
	steps.From = max(steps.From, firstOfAnybody(shards, after)-read.Ahead)
	if steps.Empty() {
		return nil
	}
	return p.nameMissed(ctx, []pinned.Steps{steps})
}
