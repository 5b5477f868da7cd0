package ruler

import (
	"cmp"
	"context"
	"time"

	"vouch/internal/query/recording/pinned"
	"vouch/internal/roster/moved"
	"vouch/internal/ruler/alert"
	"vouch/internal/wire/batch"
)

// The object of a day that was given up may be put back. That brings samples without a record in any log, so no watch finds them.
// The blocks that read such a day are therefore counted again, in rounds, and one that has gained samples is revised.

// recountRests is how many times as long as a count has taken a server waits until its next, for whichever rule.
const recountRests = 50

// putBacks are the steps that are to be counted again.
type putBacks struct {
	round pinned.Steps // what is left of this round
	next  pinned.Steps // their day has been given up at some time in this round, though it may have moved again since
}

// findPutBack counts the next block, if it is time for that.
func (p *pinning) findPutBack(ctx context.Context) error {
	givenUp, err := p.readersOfGivenUp(ctx)
	if err != nil {
		return err
	}
	all := &p.putBacks
	all.next = all.next.With(givenUp)
	if all.round.Empty() {
		all.round, all.next = all.next, givenUp
	}
	if all.round.Empty() || p.cfg.Engine.Now() < p.recountAt {
		return nil
	}
	for _, file := range p.term().Blocks {
		if !all.round.Touch(file) {
			continue
		}
		began, steps := time.Now(), all.round
		through, err := p.recount(ctx, file, steps)
		p.recountAt = p.cfg.Engine.Now() + max(settleFor, recountRests*time.Since(began).Milliseconds())
		if err != nil { // The next round tries again.
			all.next = all.next.With(pinned.Steps{From: steps.From, To: min(through, steps.To)})
		}
		all.round.From = through + 1
		return err
	}
	all.round = pinned.Steps{}
	return nil
}

func (p *pinning) readersOfGivenUp(ctx context.Context) (steps pinned.Steps, _ error) {
	shards, err := p.cfg.Engine.Shards(ctx)
	back, ahead := p.reach()
	for _, s := range shards {
		for _, day := range s.Roster().Moved().During(batch.Span{From: batch.Never, To: batch.Forever}) {
			if day.GivenUp != moved.Sound {
				steps = steps.With(readersOf(day.Date.Span(), &pinned.Read{Back: back, Ahead: ahead}))
			}
		}
	}
	return steps, err
}

// recount reports a revision if a file's first block among some steps has gained samples. It returns the last step that it has dealt with.
func (p *pinning) recount(ctx context.Context, file pinned.Block, among pinned.Steps) (through int64, _ error) {
	blocks, err := pinned.Loader(p.ArchiveFile).Blocks(ctx, file.File)
	first, _, notFinal := p.final()
	_, inputs, unknown := p.inputs(ctx)
	if err = cmp.Or(err, notFinal, unknown); err != nil {
		return file.To, err
	}
	for _, b := range blocks {
		if !among.Touch(b) || b.To < first || b.Origin.Rule != inputs {
			continue
		}
		now, err := p.originOf(ctx, b.Steps(), b.Origin.By)
		for group, samples := range now.Samples {
			if samples > b.Origin.Samples[group] {
				return b.To, p.submit(ctx, alert.Record{Repin: &pinned.Revision{Term: p.rule.Term, From: b.From, Watched: p.positions}})
			}
		}
		return b.To, err
	}
	return file.To, nil
}
