package recording

import (
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/query/coverage"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/query/recording/tile"
)

// Coverage is judged on the outermost aggregation, over all the producers that feed it. So one dead host must not blank
// sum(instance:cpu), and a dark depot must blank sum(depot:cpu). Which producers feed a group follows from how labels pass
// through the rules, so package coverage is shown such an operand with the rules' expressions behind their names. That is
// never evaluated. If it would be large, or a step is pinned, whatever is computed from a withheld step is withheld instead.

// An operand is an aggregation, or a selector under none.
type operand struct {
	rule        *coverage.Rule
	seesThrough bool
	beats       []rulebook.Beat // of the rules behind it, and of any selector on saved samples
}

// JudgeAnew has even a bare selector judged on the producers behind it, by a judge that is stricter than that of the rules' own steps.
func (v *View) JudgeAnew() { v.anew = true }

// operand returns one of the view's. The query keeps it, unless it depends on the request.
func (v *View) operand(e parser.Expr, producerLabel string, withSent bool) *operand {
	type key struct {
		start, end     int
		through, asked bool
		grouping       string // tells it from an aggregation that package coverage has put around it
	}
	at := e.PositionRange()
	k := key{start: int(at.Start), end: int(at.End)}
	if a, ok := e.(*parser.AggregateExpr); ok && a.Expr.PositionRange() == at {
		k.grouping = coverage.GroupingOf(a)
	}
	k.through, k.asked = v.canSeeThrough(e)
	k.asked = k.asked && withSent
	if known, ok := v.query.Operands.Load(k); ok {
		return known.(*operand)
	}
	o := &operand{beats: []rulebook.Beat{rulebook.EveryMoment}}
	if k.through {
		if whole, beats := v.query.SeeThrough(e, k.asked); whole != nil {
			e = whole
			o = &operand{seesThrough: true, beats: beats}
		}
	}
	o.rule = coverage.NewRule(e, producerLabel)
	if !engine.DependsOnGrid(v.query.Expr) && v.lens.Reading.At == 0 {
		v.query.Operands.Store(k, o)
	}
	return o
}

// canSeeThrough reports whether an operand aggregates rules whose steps are all evaluated from their present text, and whether it has sent series too.
func (v *View) canSeeThrough(operand parser.Expr) (can, sent bool) {
	isPast := func(p part) bool {
		isNote := func(n tile.Noted) bool { return n.Kind == tile.Pinned || n.Kind == tile.Lacking }
		return p.rule.Ended() || p.evidence != nil && (len(p.evidence.Frozen) > 0 || slices.ContainsFunc(p.evidence.Notes, isNote))
	}
	reads := false
	past := false
	rulebook.EachSelector(operand, engine.Grid{}, func(s rulebook.Site) {
		if rd := v.readOf(s.Whole); rd != nil && !engine.TakesAnyName(rd.Use.Matchers) {
			reads, past, sent = true, past || slices.ContainsFunc(rd.parts, isPast), sent || rd.sent
		}
	})
	return reads && !past && (v.anew || rulebook.SelectorOf(operand) == nil), sent
}

// lastSteps returns, for each delay of the rules that an operand sees through, the time after which it reads no new step of them.
// It is nil if none of those is delayed.
func (v *View) lastSteps(e parser.Expr, o *operand) (lasts []int64) {
	if !o.seesThrough || v.Unrecorded() == 0 {
		return nil
	}
	if slices.Contains(o.beats, rulebook.EveryMoment) { // It has saved samples too.
		lasts = append(lasts, tile.Forever)
	}
	rulebook.EachSelector(e, engine.Grid{}, func(s rulebook.Site) {
		rd := v.readOf(s.Whole)
		for i := 0; rd != nil && i < len(rd.parts); i++ {
			if p := &rd.parts[i]; p.delayed && !p.rule.Sent {
				lasts = append(lasts, p.through+s.Selector.OriginalOffset.Milliseconds())
			} else if !p.rule.Sent {
				lasts = append(lasts, tile.Forever)
			}
		}
	})
	slices.Sort(lasts)
	return slices.Compact(lasts)
}

// judge withholds a result wherever the last step of one of the beats lacks too much. lasts are as from lastSteps.
func (o *operand) judge(judge Judge, g engine.Grid, lasts []int64) (withheld []coverage.Withheld, blank bool) {
	if lasts == nil {
		lasts = []int64{tile.Forever}
	}
	for _, last := range lasts {
		for _, beat := range o.beats {
			steps, interval := g, beat.Interval
			if beat.Floor(g.Start) != g.Start || g.Step%interval != 0 || last < g.End {
				steps = engine.Grid{Start: beat.Floor(min(g.Start, last)), End: beat.Floor(min(g.End, last)), Step: interval}
			}
			found, none := judge(o.rule, steps)
			for i := range found {
				if last < g.End && found[i].To == steps.End {
					found[i].To = g.End
				}
				found[i].To += interval - 1
			}
			withheld = append(withheld, coverage.AtSteps(found, new(parser.VectorSelector), g)...)
			blank = blank || none
		}
	}
	return withheld, blank
}
