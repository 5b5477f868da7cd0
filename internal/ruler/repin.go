package ruler

import (
	"context"
	"fmt"
	"reflect"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
	"vouch/internal/query"
	"vouch/internal/query/recording/pinned"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/ruler/alert"
	"vouch/internal/storage/shard"
)

// A step is pinned once it is older than --max-late. Samples may come for it all the same, by an import or after that limit
// has been raised. Every server watches for those, and evaluates the blocks that they bear on again. The first to change a file wins.
// What is to be done is noted in the ledger, so that it outlasts the servers that have seen it. The watch goes by producers or by
// minutes, and so finds more than has come for the rule. That must take nothing from a block whose samples have been deleted since.
// So deletions are noted too, and after one a block notes which of its points the samples no longer give. Only the others follow later samples.

// settleFor is how long such samples must have stopped coming, in milliseconds, so that an import is followed only once.
const settleFor = 5000

// revisions are what a server knows of those samples.
type revisions struct {
	positions []uint64 // by shard: the ledger has the revisions up to here
	seen      uint64   // the term's RevisedAt,
	seenAt    int64    // and when that was last news
}

// reportRevisions puts into the ledger what has come since somebody last looked.
func (p *pinning) reportRevisions(ctx context.Context) error {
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
	final := max(term.Through(), p.cfg.Engine.Now()-p.cfg.Late.Milliseconds()-inFlight) // Some server may be evaluating the steps up to there.
	revision := pinned.Revision{Term: p.rule.Term, Watched: newest}
	if from := watch.FirstAdded(shards, after) - ahead; from <= final {
		revision.From = max(1, from)
	}
	gone := watch.Deleted(shards, after)
	if from := max(gone.From+1, p.cfg.Horizon()); from <= min(gone.To, final+ahead) { // What goes before the horizon has expired.
		revision.Erased = pinned.Steps{From: max(1, from-ahead), To: min(gone.To, final) + back}
	}
	if revision.From != 0 || revision.Erased.From != 0 {
		err = p.submit(ctx, alert.Record{Repin: &revision})
	}
	if err == nil {
		p.positions = newest
		p.watched.Store(p.rule.Term, newest)
	}
	return err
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

// follow evaluates the revised blocks again, as far as their samples have not expired. It commits a file at a time.
func (p *pinning) follow(ctx context.Context) error {
	term := p.term()
	first, _, err := p.final()
	if err != nil {
		return err
	}
	for _, file := range term.Blocks {
		// Each step of a rule that reads itself rests on all before it, whose samples may be gone. So it stays as it was pinned.
		if file.To < first || !term.IsRevised(file) && !term.Erased.Touch(file) || p.rule.ReadsItself() {
			continue
		}
		if done, err := p.redoFile(ctx, file, term, first); !done {
			return err // If another server came first, the next round looks at what that has saved.
		}
	}
	return p.submit(ctx, alert.Record{Repin: &pinned.Revision{Term: p.rule.Term, Done: term.RevisedAt}})
}

func (p *pinning) redoFile(ctx context.Context, file pinned.Block, term *pinned.Term, first int64) (done bool, _ error) {
	blocks, err := pinned.Loader(p.ArchiveFile).Blocks(ctx, file.File)
	changed := false
	for i := 0; i < len(blocks) && err == nil; i++ {
		old := blocks[i]
		if old.From >= first && (term.IsRevised(old) || term.Erased.Touch(old)) {
			blocks[i], err = p.redoBlock(ctx, old, term.Erased.Touch(old))
		}
		changed = changed || !reflect.DeepEqual(old, blocks[i])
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

// redoBlock is told whether there is a deletion that the block has not been checked for.
func (p *pinning) redoBlock(ctx context.Context, old pinned.Block, erased bool) (pinned.Block, error) {
	g := engine.Grid{Start: old.From, End: old.To, Step: old.Step}
	c, err := p.evaluate(ctx, g)
	if err != nil {
		return old, err
	}
	origin, err := p.originOf(ctx, g) // Afterwards, so that it shows a deletion that came meanwhile.
	if err != nil {
		return old, err
	}
	if err := p.reportRevisions(ctx); err != nil { // Likewise.
		return old, err
	}
	erased = erased || p.term().Erased.Touch(old)
	was, err := pinned.Decode(old.Data)
	if err != nil {
		return old, err
	}
	origin.Kept = old.Origin.Kept
	series := rulebook.Complement(origin.Kept.Outside(c.Series), origin.Kept.Within(was.Series))
	if p.rule.Ranks() && p.term().IsRevised(old) {
		was.Doubt(origin.Kept.Beside(was.Series, series, p.rule.Rankings()), old.Step)
	}
	if erased || !origin.Covers(old.Origin) {
		if !p.term().IsRevised(old) {
			series = nil
		}
		lost := p.term().Erased
		if !lost.Touch(old) { // Nobody has seen when.
			lost = pinned.Steps{From: old.From, To: old.To}
		} else if slices.Equal(origin.Inputs, old.Origin.Inputs) && !pinned.Differ(was.Series, c.Series) {
			lost = pinned.Steps{}
		}
		// If samples have both come and gone since the last look, a changed point may be due to either. So only new ones are taken,
		// and none that needs no samples. Those that the deletion may have caused all the same are withheld.
		series = lost.Without(series, p.rule.WithoutSamples(ctx, g))
		if p.rule.GainsByLoss() {
			was.Doubt(lost.Beside(was.Series, series), old.Step)
		}
		series = rulebook.Complement(slices.Clone(was.Series), series)
		origin.Kept = origin.Kept.With(series, c.Series, lost, old.Step)
	} else if origin.Kept == nil {
		return blockOf(c, g, origin)
	}
	switch {
	case origin.Kept == nil && slices.Equal(origin.Inputs, old.Origin.Inputs) && p.term().IsRevised(old):
		return blockOf(c, g, origin) // What has gone was none of the rule's.
	case !pinned.Differ(was.Series, series):
		old.Origin = origin
		return old, nil
	}
	was.Series = series
	was.Absent = append(was.Absent, c.Absent...)
	was.Usual = append(was.Usual, c.Usual...)
	was.Strict = append(was.Strict, c.Strict...)
	return blockOf(was, g, origin)
}

// reach is how far before and after a step its samples may lie.
func (p *pinning) reach() (back, ahead int64) {
	back, ahead, _ = p.rule.Raw()
	return max(back, engine.Lookback.Milliseconds()), ahead
}

// originOf tells what g's steps would be made of now.
func (p *pinning) originOf(ctx context.Context, g engine.Grid) (pinned.Origin, error) {
	back, ahead := p.reach()
	inputs, err := p.rule.Query.Inputs(false, func(int64) error { return ctx.Err() })
	if err != nil {
		return pinned.Origin{}, err
	}
	origin := pinned.Origin{Rule: xxhash.Sum64(fmt.Append(nil, inputs))}
	for _, matchers := range inputs {
		samples, err := p.countSamples(ctx, rulebook.SentOnly(matchers), g.Start-back, g.End+ahead)
		if err != nil {
			return pinned.Origin{}, err
		}
		origin.Inputs = append(origin.Inputs, samples)
	}
	return origin, nil
}

// countSamples goes by one metric at a time, since count_over_time drops the name, and fails if that was all that told two series apart.
func (p *pinning) countSamples(ctx context.Context, matchers []*labels.Matcher, after, through int64) (samples int64, _ error) {
	ask := func(expr string, matchers []*labels.Matcher) (promql.Vector, error) {
		req := query.Request{Expr: fmt.Sprintf(expr, rulebook.Selector(matchers), through-after), Grid: engine.Grid{Start: through, End: through}, Options: query.Defaults(), Quiet: true}
		req.MinCoverage = 0
		answer, err := p.cfg.Engine.Query(ctx, req)
		results, _ := answer.Value.(promql.Vector) // There are none beside an error.
		return results, err
	}
	metrics := [][]*labels.Matcher{matchers}
	if engine.MetricName(matchers) == "" {
		names, err := ask("group by (__name__) (last_over_time(%s[%dms]))", matchers)
		if err != nil {
			return 0, err
		}
		metrics = nil
		for _, s := range names {
			metrics = append(metrics, append(slices.Clip(matchers), labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, s.Metric.Get(model.MetricNameLabel))))
		}
	}
	for _, metric := range metrics {
		counts, err := ask("sum(count_over_time(%s[%dms]))", metric)
		if err != nil {
			return 0, err
		} else if len(counts) > 0 {
			samples += int64(counts[0].F)
		}
	}
	return samples, nil
}
