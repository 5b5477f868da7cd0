package recording

import (
	"maps"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"

	"vouch/internal/promql/engine"
	"vouch/internal/query/coverage"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/query/recording/tile"
)

// A rule's result takes the place of a sent series with the same labels, and of one that surely is its copy. Where it does, nobody misses that series.

// missesOnlyReplaced reports whether an operand lacks sent series, and the rules have results in the place of all of them.
func (v *View) missesOnlyReplaced(operand parser.Expr, g engine.Grid, producerLabel string, judge Judge) bool {
	some := false
	all := true
	rulebook.EachSelector(operand, g, func(s rulebook.Site) {
		if rd := v.readOf(s.Whole); rd != nil && rd.sent && all && !engine.TakesAnyName(rd.Use.Matchers) {
			missing, _ := v.operand(s.Whole, producerLabel, true).judge(judge, s.Grid, nil)
			some = some || len(missing) > 0
			all = len(v.unreplaced(rd, s.Grid, missing)) == 0
		}
	})
	return some && all
}

// unreplaced returns what is withheld of a selector's sent series on a grid, less the steps at which a result stands for them.
func (v *View) unreplaced(rd *read, g engine.Grid, missing []coverage.Withheld) (left []coverage.Withheld) {
	if len(missing) == 0 || engine.MetricName(rd.Use.Matchers) == "" {
		return missing
	}
	results := map[labels.Labels][]tile.Span{}
	times := tile.Span{From: tile.Forever, To: -tile.Forever}
	for _, w := range missing {
		results[engine.DropName(labels.New(w.Pattern...))] = nil
		times = tile.Span{From: min(times.From, w.From), To: max(times.To, w.To)}
	}
	filled := newLabelIndex(v.filledAt(rd, times).selected(rd.Use.Matchers, tile.Always), (*selected).Labels)
	for _, series := range slices.SortedFunc(maps.Keys(results), labels.Compare) {
		for s := range filled.agreeing(series) {
			if v.replaces(rd, s.Labels(), series) {
				results[series] = s.appendStanding(results[series], g)
			}
		}
	}
	for _, w := range missing {
		replaced, rest := tile.Span{From: w.From, To: w.To}.Split(results[engine.DropName(labels.New(w.Pattern...))])
		if len(replaced) == 0 {
			left = append(left, w)
			continue
		}
		for _, span := range rest {
			part := coverage.Withheld{Pattern: w.Pattern, From: span.From, To: span.To, Coverage: w.Coverage, Down: w.Down}
			left = append(left, coverage.AtSteps([]coverage.Withheld{part}, new(parser.VectorSelector), g)...)
		}
	}
	return left
}

// replaces reports whether a result takes the place of a sent series whose labels, which lack its name, agree with its own.
func (v *View) replaces(rd *read, result, sent labels.Labels) bool {
	if !hasNamesOf(sent, result) {
		return false
	}
	mark := labels.NewBuilder(sent.DropReserved(schema.IsMetadataLabel)).Del(namesOf(result)...).Labels()
	named := labels.NewBuilder(sent).Set(model.MetricNameLabel, result.Get(model.MetricNameLabel)).Labels()
	return mark.IsEmpty() || v.sentLike != nil && v.isSure(rd, named, mark)
}

// appendStanding appends the times on a grid at which its selector sees a result.
func (s *selected) appendStanding(spans []tile.Span, g engine.Grid) []tile.Span {
	for r, steps := range s.eachRun {
		var stands []coverage.Withheld
		for step := range steps.And(r.series.Steps).All {
			stands = append(stands, coverage.Withheld{From: r.piece.Time(step), To: r.piece.Time(step+1) - 1})
		}
		for _, w := range coverage.AtSteps(stands, s.read.Selector, g) {
			spans = append(spans, tile.Span{From: w.From, To: w.To + max(g.Step, 1) - 1})
		}
	}
	return spans
}

// filledAt returns a read with the results that stand at some of the selector's times. It lacks those that cannot be had.
func (v *View) filledAt(rd *read, times tile.Span) *read {
	filled := new(*rd)
	filled.parts = slices.DeleteFunc(slices.Clone(rd.parts), func(p part) bool { return p.rule.Sent || p.rule.ReadsItself() })
	for i := range filled.parts {
		p := &filled.parts[i]
		if p.pieces != nil {
			continue
		}
		if rd.Selector.Timestamp == nil {
			offset := rd.Selector.OriginalOffset.Milliseconds()
			p.wanted = p.wanted.Within(tile.Span{From: times.From - offset - p.rule.Interval, To: times.To - offset})
		}
		if p.wanted.Empty() || v.fillPart(rd, p) != nil {
			p.pieces = nil
		}
	}
	return filled
}

// Replacing returns a test of whether a way out has a result in the place of a sent series at all of some times. The view is of one name and filled, or nil.
func (v *View) Replacing() func(sent labels.Labels, times tile.Span) bool {
	if !v.MayCutCopies() {
		return func(labels.Labels, tile.Span) bool { return false }
	}
	rd := v.reads[0]
	instant, index := rd.asInstant(), newLabelIndex(rd.selectedOf(rd.originals, rd.Use.Matchers, tile.Always), (*selected).Labels)
	return func(sent labels.Labels, times tile.Span) bool {
		results := slices.DeleteFunc(slices.Collect(index.agreeing(sent)), func(s *selected) bool { return !v.replaces(rd, s.Labels(), engine.DropName(sent)) })
		_, rest := times.Split(instant.sightOfResults(results))
		return len(rest) == 0
	}
}
