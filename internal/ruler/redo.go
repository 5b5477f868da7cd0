package ruler

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"vouch/internal/promql/engine"
	"vouch/internal/query/archive"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/rule"
	"vouch/internal/wire/batch"
)

// A step is archived once it is older than --max-late. Samples may come for it all the same, by an import or after that limit
// has been raised. Every server watches for those, and evaluates the blocks that they bear on again. The first to change a file wins.

// settleFor is how long such samples must have stopped coming, in milliseconds, so that an import is followed only once.
const settleFor = 5000

// noteRevisions looks at what has come since it last did.
func (a *archiving) noteRevisions(ctx context.Context, rules *rule.Recordings) {
	text, _ := rules.Expand(a.selector()) // Edits are checked.
	shards, err := a.cfg.Engine.Shards(ctx)
	if err != nil {
		return
	}
	watch, err := a.cfg.Engine.Watch(shards, text+" or "+a.selector()) // That is what was sent under the name.
	if err != nil {
		return
	}
	after := a.positions
	a.positions = make([]uint64, len(shards))
	for i, s := range shards {
		a.positions[i] = s.Position()
	}
	if after == nil {
		return
	}
	now := a.cfg.Engine.Now()
	_, ahead, _ := reachOf(text, now)
	if from := watch.FirstAdded(shards, after); from != batch.Forever && from-ahead <= a.through {
		from = max(1, from-ahead)
		a.revised, a.revisedAt = min(cmp.Or(a.revised, from), from), now
	}
}

// redo evaluates the revised blocks again, as far as all their samples are still there. It commits a file at a time.
func (a *archiving) redo(ctx context.Context, l *alert.Ledger, commit func(*alert.Addition) error) error {
	rules := l.Rules().Recordings
	first, _, err := a.final(rules)
	if err != nil {
		return err
	}
	again := func(b archive.Block) (archive.Block, error) {
		if b.To < a.revised || b.From < first {
			return b, nil
		}
		g := engine.Grid{Start: b.From, End: b.To, Step: b.Step}
		c, err := a.record(ctx, rules, a.selector(), g)
		if errors.As(err, new(ruleFailure)) {
			c, err = a.recordSound(ctx, rules, g)
		}
		if err != nil {
			return b, err
		}
		return blockOf(c, b)
	}
	for _, old := range l.Archives[a.name].Blocks {
		if old.To < max(a.revised, first) {
			continue
		}
		whole, file, err := old.Repack(ctx, a.ArchiveFile, again)
		if err != nil {
			return err
		}
		if file != nil {
			add, err := a.list(ctx, l, whole, file, old.File)
			if err == nil {
				err = commit(&add)
			}
			if err != nil || !slices.Contains(a.archives().Files(), add.Block.File) {
				return err // If another server came first, the next round looks at what that has saved.
			}
		}
		a.revised = old.To + 1
	}
	a.revised = 0
	return nil
}
