package ruler

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
	"vouch/internal/query"
	"vouch/internal/query/recording/pinned"
	"vouch/internal/query/recording/rulebook"
)

// The watch for revisions goes by producers or by minutes, and so finds more than has come or gone for a rule.
// A block therefore counts the samples behind each of its groups, and compares.

// reach is how far before and after a step its samples may lie.
func (p *pinning) reach() (back, ahead int64) {
	back, ahead, _ = p.rule.Raw()
	return max(back, engine.Lookback.Milliseconds()), ahead
}

// inputs returns the selectors of the samples behind the rule, and the hash of those that an origin has.
func (p *pinning) inputs(ctx context.Context) (all [][]*labels.Matcher, hash uint64, err error) {
	all, err = p.rule.Query.Inputs(false, func(int64) error { return ctx.Err() })
	return all, xxhash.Sum64(fmt.Append(nil, all)), err
}

// originOf tells what some steps would be made of now.
func (p *pinning) originOf(ctx context.Context, steps pinned.Steps, by []string) (pinned.Origin, error) {
	inputs, hash, err := p.inputs(ctx)
	origin := pinned.Origin{Rule: hash, By: by, Samples: pinned.Counts{}}
	for i := 0; i < len(inputs) && err == nil; i++ {
		err = p.count(ctx, origin, rulebook.SentOnly(inputs[i]), steps)
	}
	if err != nil {
		return pinned.Origin{}, err
	}
	return origin, nil
}

// count adds a selector's samples to an origin. It goes by one metric at a time, since count_over_time drops the name, and fails if that was all that told two series apart.
func (p *pinning) count(ctx context.Context, into pinned.Origin, matchers []*labels.Matcher, steps pinned.Steps) error {
	back, ahead := p.reach()
	after, through := steps.From-back, steps.To+ahead
	ask := func(aggregation, function string, matchers []*labels.Matcher) (promql.Vector, error) {
		expr := fmt.Sprintf("%s (%s(%s[%dms]))", aggregation, function, rulebook.Selector(matchers), through-after)
		req := query.Request{Expr: expr, Grid: engine.Grid{Start: through, End: through}, Options: query.Defaults(), Quiet: true}
		req.MinCoverage = 0
		answer, err := p.cfg.Engine.Query(ctx, req)
		results, _ := answer.Value.(promql.Vector) // There are none beside an error.
		return results, err
	}
	metrics := [][]*labels.Matcher{matchers}
	if engine.MetricName(matchers) == "" {
		names, err := ask("group by (__name__)", "last_over_time", matchers)
		if err != nil {
			return err
		}
		metrics = nil
		for _, s := range names {
			metrics = append(metrics, append(slices.Clip(matchers), rulebook.Equal(model.MetricNameLabel, s.Metric.Get(model.MetricNameLabel))))
		}
	}
	var by []string
	for _, label := range into.By {
		by = append(by, strconv.Quote(label))
	}
	for _, metric := range metrics {
		counts, err := ask("sum by ("+strings.Join(by, ", ")+")", "count_over_time", metric)
		if err != nil {
			return err
		}
		for _, s := range counts {
			into.Samples[pinned.GroupOf(s.Metric, into.By)] += int64(s.F)
		}
	}
	return nil
}

// A look is one at a block, after samples may have come or gone for it.
type look struct {
	*pinning
	block  pinned.Steps
	origin pinned.Origin

	revised, erased pinned.Steps   // those of its steps for which samples may have come, and gone
	unmarked        pinned.Groups  // as in the term
	changed         []pinned.Place // where the samples now give other points
	missed          []pinned.Steps // those that lack samples which have come, and cannot be given them
}

// isMixed reports whether a count may hide that some samples have gone, or that others have come.
func (l *look) isMixed() bool { return !l.revised.Empty() && !l.erased.Empty() }

func (l *look) miss(steps pinned.Steps) {
	if steps = steps.Within(l.revised); !steps.Empty() {
		l.missed = append(l.missed, steps)
	}
}

// findLosses brings the origin up to date. first is the rule's first step whose samples have not begun to expire.
func (l *look) findLosses(ctx context.Context, first int64) error {
	if l.rule.Sent {
		return nil
	}
	raw, _, _ := l.rule.Raw()
	back, _ := l.reach()
	canCount := l.block.From-back >= first-raw
	var now pinned.Origin
	var err error
	if canCount {
		now, err = l.originOf(ctx, l.block, l.origin.By)
	}
	if err = cmp.Or(err, l.reportRevisions(ctx)); err != nil { // Afterwards, so that the ledger explains what the counts show.
		return err
	}
	term := l.term()
	l.erased, l.unmarked = term.Erased.Within(l.block), term.Unmarked
	if term.Revised != 0 {
		l.revised = pinned.Steps{From: term.Revised, To: l.block.To}.Within(l.block)
	}
	if canCount {
		return l.compare(ctx, now.Samples)
	}
	if !l.erased.Empty() && !l.rule.ReadsItself() {
		l.origin = l.origin.WithLossOfAll(l.erased)
		l.miss(l.erased)
	}
	if term.Unchecked != 0 { // The revision has waited so long that the block can no longer be counted.
		l.missFixed(pinned.Steps{From: term.Unchecked, To: l.block.To})
	}
	return nil
}

// missFixed names those among some steps that cannot be evaluated again.
func (l *look) missFixed(among pinned.Steps) {
	if l.rule.ReadsItself() {
		l.miss(among)
	}
	for _, loss := range l.origin.Losses {
		l.miss(loss.Steps.Within(among))
	}
}

// compare notes in the origin which groups have lost samples, given what is there now.
func (l *look) compare(ctx context.Context, now pinned.Counts) error {
	if l.rule.ReadsItself() { // Each step rests on all before it, whose samples may be gone. So none is evaluated again.
		for group, samples := range now {
			if was := l.origin.Samples[group]; samples > was || l.isMixed() && samples != was {
				l.miss(l.block)
			}
		}
		l.origin.Samples = now
		return nil
	}
	hasChanged := map[pinned.Group]bool{}
	for _, at := range l.changed {
		if !l.origin.HasLost(at) {
			hasChanged[pinned.GroupOf(at.Series, l.origin.By)] = true
		}
	}
	var lost []pinned.Group
	for group, was := range l.origin.Samples {
		// Stale markers are not counted. The ledger has those that were there as the deletion began, and points may show others.
		mayLackMarker := hasChanged[group] || l.unmarked.Have(group) || (l.unmarked != nil && l.origin.By == nil)
		mayHaveLost := (!l.erased.Empty() && mayLackMarker) || (l.isMixed() && now[group] > was)
		if was > 0 && (now[group] < was || mayHaveLost) {
			lost = append(lost, group)
		}
	}
	steps := l.erased
	if steps.Empty() { // Nobody has seen when they went.
		steps = l.block
	}
	known := len(l.origin.Losses)
	l.origin = l.origin.WithLoss(steps, lost)
	l.origin.Samples = now
	l.origin.Losses = slices.Clone(l.origin.Losses)
	for i := range l.origin.Losses {
		if err := l.recount(ctx, &l.origin.Losses[i], i >= known); err != nil {
			return err
		}
	}
	return nil
}

// recount finds whether samples have come for the groups of a loss. For one that is new, all that is left may have.
func (l *look) recount(ctx context.Context, loss *pinned.Loss, isNew bool) error {
	now, err := l.originOf(ctx, loss.Steps, l.origin.By)
	if err != nil {
		return err
	}
	loss.Left = maps.Clone(loss.Left)
	for group, was := range loss.Left {
		left := now.Samples[group]
		if left > was || !isNew && l.isMixed() && left > 0 && left != was {
			l.miss(loss.Steps)
		}
		loss.Left[group] = left
	}
	return nil
}
