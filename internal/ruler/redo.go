package ruler

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/query/archive"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/rule"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// A step is archived once it is older than --max-late. Samples may come for it all the same, by an import or after that limit
// has been raised. Every server watches for those, and evaluates the blocks that they bear on again. The first to change a file wins.
// What is to be done is noted in the ledger, so that it outlasts the servers that have seen it. The watch goes by producers or by
// minutes, and so finds more than has come for the rule. That must not cost a block whose rule or samples have gone since.

// settleFor is how long such samples must have stopped coming, in milliseconds, so that an import is followed only once.
const settleFor = 5000

// noteRevisions looks at what has come since it last did, and at what the ledger says that others have found.
func (a *archiving) noteRevisions(ctx context.Context, rules *rule.Recordings) {
	now, known := a.cfg.Engine.Now(), a.listed()
	revise := func(from int64) { a.revised, a.revisedAt = min(cmp.Or(a.revised, from), from), now }
	if known.Revised != 0 && known.RevisedAt != a.adopted {
		a.adopted = known.RevisedAt
		revise(known.Revised)
	}
	text := a.inputs(rules)
	shards, err := a.cfg.Engine.Shards(ctx)
	if err != nil {
		return
	}
	watch, err := a.cfg.Engine.Watch(shards, text)
	if err != nil {
		return
	}
	after := make([]uint64, len(shards))
	if a.positions == nil { // It takes over from whoever looked last.
		a.positions = known.Watched
	}
	copy(after, a.positions)
	a.positions = make([]uint64, len(shards))
	unlisted := batch.Forever // It has been down, or has started from a later checkpoint.
	for i, s := range shards {
		listedAfter := s.Roster().LastUnlisted() // In this order, a revision that leaves the list meanwhile is still found.
		if len(known.Blocks) > 0 {
			unlisted = min(unlisted, s.Roster().FirstUnlisted(after[i]))
		}
		a.positions[i], after[i] = s.Position(), max(after[i], listedAfter)
	}
	_, ahead, _ := reachOf(text, now)
	final := max(known.Through(), now-a.cfg.Late.Milliseconds()-inFlight) // Some server may be evaluating the steps up to there.
	if from := min(unlisted, watch.FirstAdded(shards, after)); from != batch.Forever && from-ahead <= final {
		from = max(1, from-ahead)
		a.unsaid = min(cmp.Or(a.unsaid, from), from)
		revise(from)
	}
}

// reportRevisions puts what this server has found into the ledger.
func (a *archiving) reportRevisions(ctx context.Context) error {
	if a.unsaid == 0 || a.cfg.Format() < format.Mended {
		return nil
	}
	_, err := a.append(ctx, &entry{Record: alert.Record{Revision: &alert.Revision{Name: a.name, From: a.unsaid, Watched: a.positions}}})
	if err == nil {
		a.unsaid = 0
	}
	return err
}

// inputs returns a query that selects all that the archive is made of. That includes what was sent under recorded names.
func (a *archiving) inputs(rules *rule.Recordings) string {
	text, _ := rules.Expand(a.selector()) // Edits are checked.
	for _, name := range rules.Used(a.name) {
		text += fmt.Sprintf(` or {%q,%s=""}`, name, engine.SentOnly)
	}
	return text
}

// originOf tells what g's steps would be made of now.
func (a *archiving) originOf(ctx context.Context, rules *rule.Recordings, g engine.Grid) (archive.Origin, error) {
	text := a.inputs(rules)
	back, ahead, err := reachOf(text, g.End)
	if err != nil {
		return archive.Origin{}, err
	}
	expr, _ := engine.Parse(text) // It has just been.
	selectors := map[string][]*labels.Matcher{}
	for _, matchers := range parser.ExtractSelectors(expr) {
		selectors[(&parser.VectorSelector{LabelMatchers: matchers}).String()] = matchers
	}
	origin := archive.Origin{Rule: xxhash.Sum64String(text)}
	for _, key := range slices.Sorted(maps.Keys(selectors)) {
		samples, err := a.countSamples(ctx, rules, selectors[key], g.Start-back, g.End+ahead)
		if err != nil {
			return archive.Origin{}, err
		}
		origin.Inputs = append(origin.Inputs, samples)
	}
	return origin, nil
}

// countSamples goes by one metric at a time, since count_over_time drops the name, and fails if that was all that told two series apart.
func (a *archiving) countSamples(ctx context.Context, rules *rule.Recordings, matchers []*labels.Matcher, after, through int64) (samples int64, _ error) {
	ask := func(expr string, matchers []*labels.Matcher) (*archive.Contents, error) {
		return a.record(ctx, rules, fmt.Sprintf(expr, &parser.VectorSelector{LabelMatchers: matchers}, through-after), engine.Grid{Start: through, End: through})
	}
	metrics := [][]*labels.Matcher{matchers}
	if engine.MetricName(matchers) == "" {
		names, err := ask("group by (__name__) (last_over_time(%s[%dms]))", matchers)
		if err != nil {
			return 0, err
		}
		metrics = nil
		for _, s := range names.Series {
			metrics = append(metrics, append(slices.Clip(matchers), labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, s.Metric.Get(model.MetricNameLabel))))
		}
	}
	for _, metric := range metrics {
		c, err := ask("sum(count_over_time(%s[%dms]))", metric)
		if err != nil {
			return 0, err
		} else if len(c.Series) > 0 {
			samples += int64(c.Series[0].Floats[0].F)
		}
	}
	return samples, nil
}

// redo evaluates the revised blocks again, as far as their rule and all their samples are still there. It commits a file at a time.
func (a *archiving) redo(ctx context.Context, l *alert.Ledger, commit func(*alert.Addition) error) error {
	rules := l.Rules().Recordings
	first, _, err := a.final(rules)
	if err != nil {
		return err
	}
	again := func(b archive.Block) (archive.Block, error) {
		if b.To < a.revised || b.From < first || b.Origin.Rule == 0 {
			return b, nil
		}
		g := engine.Grid{Start: b.From, End: b.To, Step: b.Step}
		c, err := a.recordAnyway(ctx, rules, a.selector(), g)
		if err != nil {
			return b, err
		}
		origin, err := a.originOf(ctx, rules, g) // Afterwards, so that it shows a deletion that came meanwhile.
		if err != nil || !origin.Covers(b.Origin) {
			return b, err
		}
		b.Origin = origin
		return a.blockOf(ctx, rules, c, b)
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
