package ruler

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/partial"
	"vouch/internal/query/recording/pinned"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/ruler/alert"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
)

// A step is pinned once it is older than --max-late. Samples may come for it all the same, by an import or after that limit
// has been raised. Every server watches for those, and evaluates the blocks that they bear on again. The first to change a file wins.
// What is to be done is noted in the ledger, so that it outlasts the servers that have seen it.
//
// A point is evaluated again only if all its samples are still there, and its rule does not read itself. So deletions are watched
// too. Any other point stays as it is, and is named if samples have come for it.

// settleFor is how long such samples must have stopped coming, in milliseconds, so that an import is followed only once.
const settleFor = 5000

// revisions are what a server knows of those samples.
type revisions struct {
	positions []uint64                 // by shard: the ledger has the revisions up to here
	lookedAt  int64                    // when it began the look that ended at those, or 0
	fixedIn   map[fileRead][]fixedPart // for the files that it last read; an import has it ask each second
	seen      uint64                   // the term's RevisedAt,
	seenAt    int64                    // and when that was last news
}

// reportRevisions puts into the ledger what has come since somebody last looked.
func (p *pinning) reportRevisions(ctx context.Context) error {
	now := p.cfg.Engine.Now()
	shards, err := p.cfg.Engine.Shards(ctx)
	if err != nil {
		return err
	}
	watch, err := p.cfg.Engine.WatchRule(p.rule)
	if err != nil {
		return nil // It fails whatever the samples.
	}
	term := p.term()
	newest := positionsOf(shards)
	after := slices.Clone(newest)
	if p.positions != nil {
		copy(after, p.positions)
	} else if len(term.Blocks) > 0 {
		copy(after, term.Watched)
	}
	for i, reported := range term.Watched { // A second report would mix up a deletion with the samples before or after it.
		if i < len(after) && reported <= newest[i] {
			after[i] = max(after[i], reported)
		}
	}
	back, ahead := p.reach()
	final := p.lastFinal()
	revision := pinned.Revision{Term: p.rule.Term, Watched: newest}
	if from := watch.FirstAdded(shards, after) - ahead; from <= final {
		revised, unchecked, err := p.checkArrivals(ctx, stride{shards, after, newest, watch}, max(1, from))
		if err != nil {
			return err
		} else if revised <= final {
			revision.From, revision.Unchecked = revised, unchecked
		}
	}
	gone := watch.Deleted(shards, after)
	if from := max(gone.From+1, p.cfg.Horizon()); from <= min(gone.To, final+ahead) { // What goes before the horizon has expired.
		revision.Erased = pinned.Steps{From: max(1, from-ahead), To: min(gone.To, final) + back}
	}
	// After a restart, the watch cannot tell others' revisions from the rule's own. So the ledger hears that those too have been seen.
	if revision.From != 0 || revision.Erased.From != 0 || firstOfAnybody(shards, after)-ahead <= final {
		err = p.submit(ctx, alert.Record{Repin: &revision})
	}
	if err == nil {
		p.positions, p.lookedAt = newest, now
		p.watched.Store(p.rule.Term, newest)
	}
	return err
}

// lastFinal returns the last step that some server may have evaluated for the archive.
func (p *pinning) lastFinal() int64 {
	return max(p.term().Through(), p.cfg.Engine.Now()-p.cfg.Late.Milliseconds()-inFlight)
}

// firstOfAnybody returns the earliest time that any producer may have revised after some positions.
func firstOfAnybody(shards []shard.Reader, after []uint64) int64 {
	first := batch.Forever
	for i, s := range shards {
		first = min(first, s.Roster().FirstOfAnybody(after[i]))
	}
	return first
}

func positionsOf(shards []shard.Reader) []uint64 {
	positions := make([]uint64, len(shards))
	for i, s := range shards {
		positions[i] = s.Position()
	}
	return positions
}

// redo follows the revisions once they have stopped coming.
func (p *pinning) redo(ctx context.Context) error {
	term := p.term()
	now := p.cfg.Engine.Now()
	if term.RevisedAt != p.seen || p.rule.ReadsRevised(p.KnownRecordings().Terms) {
		p.seen = term.RevisedAt
		p.seenAt = now
	}
	if !p.isBehind() || now-p.seenAt < settleFor {
		return nil
	}
	return p.follow(ctx)
}

// isBehind reports whether the term has revisions that can be followed.
func (p *pinning) isBehind() bool {
	term := p.term()
	_, _, err := p.final()
	return (term.Revised != 0 || term.Erased.From != 0) && err == nil && p.cfg.Clock.Doubt() == nil
}

// follow evaluates the revised blocks again, as far as they can be. It commits a file at a time.
func (p *pinning) follow(ctx context.Context) error {
	term := p.term()
	first, _, err := p.final()
	if err != nil {
		return err
	}
	if err := p.nameExpired(ctx, first); err != nil {
		return err
	}
	for _, file := range term.Blocks {
		if file.To < first || !term.IsRevised(file) && !term.Erased.Touch(file) {
			continue
		}
		if done, err := p.redoFile(ctx, file, term); !done {
			return err // If another server came first, the next round looks at what that has saved.
		}
	}
	return p.submit(ctx, alert.Record{Repin: &pinned.Revision{Term: p.rule.Term, Done: term.RevisedAt}})
}

// nameExpired names the revised steps whose windows have begun to expire since the samples came.
func (p *pinning) nameExpired(ctx context.Context, first int64) error {
	term := p.term()
	if term.Revised == 0 || len(term.Blocks) == 0 {
		return nil
	}
	expired := pinned.Steps{From: max(term.Revised, term.Blocks[0].From), To: min(partial.Floor(first-1, p.rule.Interval), term.Through())}
	if expired.Empty() {
		return nil
	}
	return p.nameMissed(ctx, []pinned.Steps{expired})
}

func (p *pinning) redoFile(ctx context.Context, file pinned.Block, term *pinned.Term) (done bool, _ error) {
	blocks, err := pinned.Loader(p.ArchiveFile).Blocks(ctx, file.File)
	changed := false
	for i := 0; i < len(blocks) && err == nil; i++ {
		old := blocks[i]
		if term.IsRevised(old) || term.Erased.Touch(old) {
			blocks[i], err = p.redoBlock(ctx, old)
		}
		changed = changed || !bytes.Equal(old.Data, blocks[i].Data) || !old.Origin.Equal(blocks[i].Origin)
	}
	if err != nil || !changed {
		return err == nil, err
	}
	if !slices.ContainsFunc(p.term().Blocks, func(b pinned.Block) bool { return b.File == file.File }) {
		return false, nil
	}
	file.Redone++
	if err := p.list(ctx, blocks, file); err != nil {
		return false, err
	}
	return slices.ContainsFunc(p.term().Blocks, func(b pinned.Block) bool { return b.From == file.From && b.Redone == file.Redone }), nil
}

// redoBlock returns a block as it is to be after a revision. First it has the steps named that cannot follow.
func (p *pinning) redoBlock(ctx context.Context, old pinned.Block) (pinned.Block, error) {
	first, _, err := p.final()
	_, inputs, _ := p.inputs(ctx)
	if err = cmp.Or(err, ctx.Err()); err != nil || old.To < first || !p.rule.Sent && old.Origin.Rule != inputs {
		return old, err
	}
	was, err := pinned.Decode(old.Data)
	if err != nil {
		return old, err
	}
	l := &look{pinning: p, block: old.Steps(), origin: old.Origin}
	whole := engine.Grid{Start: old.From, End: old.To, Step: old.Step}
	g := whole
	g.Start = max(g.Start, partial.Floor(first+g.Step-1, g.Step))
	var fresh *pinned.Contents
	if !p.rule.ReadsItself() {
		if fresh, err = p.evaluate(ctx, g); err != nil {
			return old, err
		}
		l.changed = slices.DeleteFunc(pinned.Differences(was.Series, fresh.Series), func(at pinned.Place) bool { return at.Step < g.Start })
	}
	if err := l.findLosses(ctx, first); err != nil { // Afterwards, so that it shows a deletion that came meanwhile.
		return old, err
	}
	isFixed := func(at pinned.Place) bool { return at.Step < g.Start || l.origin.HasLost(at) }
	hasGained := slices.ContainsFunc(l.changed, func(at pinned.Place) bool { return !isFixed(at) })
	if fresh != nil && p.rule.Sent { // Samples only add up, so no deletion is in the way.
		fresh.Sent, fresh.Series = rulebook.Complement(fresh.Sent, was.Sent), was.Series
		hasGained = len(pinned.Differences(was.Sent, fresh.Sent)) > 0
	}
	if err := p.nameMissed(ctx, l.missed); err != nil {
		return old, err
	}
	switch {
	case fresh != nil && !l.revised.Empty() && g == whole && len(l.origin.Losses) == 0 && !p.rule.Sent:
		return blockOf(fresh, whole, l.origin)
	case !hasGained:
		old.Origin = l.origin
		return old, nil
	case !p.rule.Sent:
		fresh.Series = rulebook.Complement(pinned.Choose(was.Series, isFixed), pinned.Choose(fresh.Series, func(at pinned.Place) bool { return !isFixed(at) }))
	}
	fresh.KeepDoubtsOf(was)
	return blockOf(fresh, whole, l.origin)
}
