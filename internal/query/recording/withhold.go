package recording

import (
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/query/coverage"
	"vouch/internal/query/reading"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/query/recording/tile"
	"vouch/internal/wire/batch"
)

// A Judge says what the rosters withhold of one operand on a grid, and whether that leaves it no group.
type Judge func(*coverage.Rule, engine.Grid) (_ []coverage.Withheld, blank bool)

// Withheld returns the query's results that lack too many producers. blank is as in package coverage, and is right once the view is filled.
func (v *View) Withheld(producerLabel string, judge Judge, ones coverage.TopOnes) (withheld []coverage.Withheld, blank bool) {
	ofOperand := func(e parser.Expr, g engine.Grid) ([]coverage.Withheld, bool) {
		if !coverage.IsOperand(e) {
			return nil, false
		}
		found, none, seesThrough := v.judgeOperand(e, g, producerLabel, judge)
		if !seesThrough {
			carried := v.carried(e, g)
			found = append(found, carried...)
			none = none || len(carried) > 0 && !v.hasShownSeries(e) && !v.outweighs(e, g, producerLabel, judge)
		}
		blank = blank || none
		return found, true
	}
	if v.lens.Reading.Kind != reading.None {
		withheld = coverage.Follow(v.expr, v.grid, true, ofOperand)
	} else {
		withheld = coverage.FollowForClients(v.expr, v.grid, ones, ofOperand, func(a *parser.AggregateExpr, g engine.Grid) []coverage.Withheld {
			found, _, _ := v.judgeOperand(a, g, producerLabel, judge)
			return found
		})
	}
	return withheld, blank || coverage.WithholdsAll(withheld, v.grid)
}

// carried returns the results of e that are computed from steps that are withheld.
func (v *View) carried(e parser.Expr, g engine.Grid) []coverage.Withheld {
	return v.follow(e, g, false, func(e *Evidence) []coverage.Withheld { return e.Withheld })
}

// Picked returns the results of a selector that pass on a withheld total.
func (v *View) Picked(e parser.Expr, g engine.Grid) []coverage.Withheld {
	return v.follow(e, g, false, func(e *Evidence) []coverage.Withheld { return e.Picked })
}

// HasPicks reports whether any rule that is read has such results. The view may be nil.
func (v *View) HasPicks() bool {
	if v != nil {
		for _, p := range v.parts {
			if p.evidence != nil && len(p.evidence.Picked) > 0 {
				return true
			}
		}
	}
	return false
}

// Expr returns the resolved expression that the view is of, which must not be changed.
func (v *View) Expr() parser.Expr { return v.expr }

// WithheldOfPart returns what an aggregation within that lacks by itself, or what the rules behind a selector do.
func (v *View) WithheldOfPart(e parser.Expr, g engine.Grid, producerLabel string, judge Judge) []coverage.Withheld {
	if rulebook.SelectorOf(e) != nil {
		return v.carried(e, g)
	}
	found, _, seesThrough := v.judgeOperand(e, g, producerLabel, judge)
	if !seesThrough {
		found = append(found, v.carried(e, g)...)
	}
	return found
}

// LacksAsOne is that of package coverage. Pinned steps have no producers to judge.
func (v *View) LacksAsOne(producerLabel string, judge Judge, g engine.Grid) bool {
	found, _, _ := v.judgeOperand(coverage.AsOne(v.expr), g, producerLabel, judge)
	return coverage.WithholdsAll(found, g)
}

// outweighs reports whether the producers behind a selector are known to be enough as one group. A rule that filters may then rightly have no series.
func (v *View) outweighs(operand parser.Expr, g engine.Grid, producerLabel string, judge Judge) bool {
	if v.readOf(operand) == nil || v.lens.Reading.Kind != reading.None {
		return false
	}
	found, _, seesThrough := v.judgeOperand(coverage.AsOne(operand), g, producerLabel, judge)
	return seesThrough && !coverage.WithholdsAll(found, g)
}

// judgeOperand returns what the rosters withhold of an operand. Unless it sees through the rules, that is only for its saved series.
func (v *View) judgeOperand(e parser.Expr, g engine.Grid, producerLabel string, judge Judge) (found []coverage.Withheld, none, seesThrough bool) {
	o := v.operand(e, producerLabel, true)
	found, none = o.judge(judge, g, v.lastSteps(e, o))
	if rd := v.readOf(e); rd != nil && len(found) > 0 {
		found = v.unreplaced(rd, g, found)
		none = none && len(found) > 0
	} else if o.seesThrough && len(found) > 0 && v.missesOnlyReplaced(e, g, producerLabel, judge) {
		o = v.operand(e, producerLabel, false)
		found, none = o.judge(judge, g, v.lastSteps(e, o))
	}
	return found, none, o.seesThrough
}

// readOf returns that of a selector with a range or without, or nil.
func (v *View) readOf(e parser.Expr) *read {
	if s := rulebook.SelectorOf(e); s != nil {
		return v.readAt(s.LabelMatchers)
	}
	return nil
}

func (v *View) readAt(matchers []*labels.Matcher) *read {
	if place, isUse := rulebook.PlaceOf(matchers); isUse {
		return v.reads[place]
	}
	return nil
}

// follow returns the results of e that are computed from some of the rules' series. With inWindow that is from any step in a
// range, and otherwise only from the last.
func (v *View) follow(e parser.Expr, g engine.Grid, inWindow bool, of func(*Evidence) []coverage.Withheld) []coverage.Withheld {
	return v.followParts(e, g, inWindow, func(p *part) []coverage.Withheld {
		if p.evidence == nil {
			return nil
		}
		return of(p.evidence)
	})
}

func (v *View) followParts(top parser.Expr, g engine.Grid, inWindow bool, of func(*part) []coverage.Withheld) []coverage.Withheld {
	return coverage.Follow(top, g, false, func(e parser.Expr, g engine.Grid) (found []coverage.Withheld, _ bool) {
		rd := v.readOf(e)
		if rd == nil {
			return nil, rulebook.SelectorOf(e) != nil
		}
		isResult := v.reader == nil && e == engine.Unwrap(v.expr)
		if engine.TakesAnyName(rd.Use.Matchers) && !isResult { // One rule must not blank a count of all series.
			return nil, true
		}
		for i := range rd.parts {
			p := &rd.parts[i]
			for _, w := range rd.standing(p, of(p), inWindow) {
				if isResult && engine.MetricName(rd.Use.Matchers) == "" {
					w.Pattern = rulebook.PatternOf(labels.New(append(slices.Clip(w.Pattern), labels.Label{Name: model.MetricNameLabel, Value: p.rule.Name})...))
				}
				found = append(found, w)
			}
		}
		return coverage.AtSteps(found, rd.Selector, g), true
	})
}

// standing returns what may concern a selector of some steps of a part, by the ends of the windows that it bears on.
func (rd *read) standing(p *part, steps []coverage.Withheld, inWindow bool) (found []coverage.Withheld) {
	lasts := p.rule.Interval
	if inWindow {
		lasts = p.wanted.Width
	}
	for _, w := range steps {
		if read := p.wanted.Within(tile.Span{From: w.From, To: w.To}); !read.Empty() && rd.MayMatch(w.Pattern) {
			w.From = read.From
			w.To = read.To + lasts - 1
			if read.To+p.rule.Interval > p.rule.Steps.To && !rd.isRange() {
				w.To = p.stale - 1
			} else if p.delayed && read.To+p.rule.Interval > p.through {
				w.To = tile.Forever
			}
			found = append(found, w)
		}
	}
	return found
}

// hasShownSeries reports whether an operand is a selector, of whose series some is not withheld at all its steps.
func (v *View) hasShownSeries(operand parser.Expr) bool {
	rd := v.readOf(operand)
	if rd == nil {
		return false
	}
	for _, s := range rd.selected(rd.Use.Matchers, tile.Always) {
		p := s.part
		if p.evidence == nil {
			return true
		}
		_, shown := p.wanted.Split(spansOf(p.index(p.evidence.Withheld), s.Labels()))
		if slices.ContainsFunc(shown, func(s tile.Span) bool { return !s.Steps(p.rule.Interval).Empty() }) {
			return true
		}
	}
	return false
}

// Lacking returns the query's results that are computed from steps that are lost.
func (v *View) Lacking() []coverage.Withheld {
	return v.follow(v.expr, v.grid, true, func(e *Evidence) []coverage.Withheld { return e.Lacking })
}

// HasEvidence reports whether any rule that is read may lack something.
func (v *View) HasEvidence() bool {
	for _, p := range v.parts {
		if p.evidence != nil {
			return true
		}
	}
	return false
}

// HasHoles reports whether Holes can add any. The view may be nil.
func (v *View) HasHoles() bool {
	if v != nil {
		for _, p := range v.parts {
			if len(v.holesOf(p)) > 0 {
				return true
			}
		}
	}
	return false
}

func (v *View) holesOf(p *part) []coverage.Withheld {
	if e := p.evidence; e != nil && v.lens.MinCoverage > 0 {
		return slices.Concat(p.unknown(), e.Frozen, e.Lacking)
	}
	return p.unknown()
}

// Holes returns what no reading can supply of a selector's samples, given the holes in the saved ones. The view may be nil.
func (v *View) Holes(s *parser.VectorSelector, saved []coverage.Withheld) (holes []coverage.Withheld) {
	if v == nil {
		return saved
	}
	rd := v.readAt(s.LabelMatchers)
	if rd == nil || engine.TakesAnyName(rd.Use.Matchers) {
		return saved
	} else if rd.sent {
		holes = slices.Clone(saved)
	}
	for i := range rd.parts {
		p := &rd.parts[i]
		holes = append(holes, rd.standing(p, append(v.holesOf(p), p.restingOn(saved)...), false)...)
	}
	return holes
}

// restingOn returns the evaluated steps of which some holes in the saved samples make up over a tenth of the window.
func (p *part) restingOn(saved []coverage.Withheld) (steps []coverage.Withheld) {
	for _, evaluated := range slices.Concat(p.expired, p.evaluated) {
		window := &parser.MatrixSelector{VectorSelector: new(parser.VectorSelector), Range: time.Duration(min(p.rule.Query.Reach.Window, 1<<40)) * time.Millisecond}
		g := engine.Grid{Start: evaluated.From, End: evaluated.To, Step: p.rule.Interval}
		if len(saved) > 0 && p.rule.Query.Reach.Raw > 0 {
			steps = p.rule.AppendPatterns(steps, coverage.NewRule(window, "").FromHoles(func(*parser.VectorSelector) []coverage.Withheld { return saved }, g))
		}
	}
	return steps
}

// RestsOn reports whether some pinned steps that are read were computed from the samples of a span. The view may be nil.
func (v *View) RestsOn(samples batch.Span) bool {
	if v == nil {
		return false
	}
	for _, p := range v.parts {
		for _, b := range p.pinned {
			if read := b.Within(p.wanted.Span); samples.From < read.To+b.Ahead && samples.To > read.From-b.Back {
				return true
			}
		}
	}
	return false
}

// DoubtsPresence reports whether the query asks whether the series of a rule that fails are there, which is just what is not known.
func (v *View) DoubtsPresence() bool {
	if v != nil {
		for rd, p := range v.parts {
			if rd.asksPresence() && !engine.TakesAnyName(rd.Use.Matchers) && len(rd.standing(p, p.unknown(), false)) > 0 {
				return true
			}
		}
	}
	return false
}

// Evidence returns all on the query's results but what is Withheld.
func (v *View) Evidence() *Evidence {
	e := &Evidence{RawFrom: v.rawFrom}
	some := false
	for _, rd := range v.reads {
		if rd != nil && rd.unrecorded != 0 { // The results from there on change when that step is recorded.
			steps := rd.Use.Lag.Readers(tile.Span{From: rd.unrecorded, To: tile.Forever})
			e.Notes = append(e.Notes, tile.Noted{Note: tile.Note{Kind: tile.Cause, Hash: uint64(rd.unrecorded)}, From: steps.From, To: steps.To})
		}
	}
	for rd, p := range v.parts {
		if q := p.rule.Query; (p.evidence == nil || p.expired != nil) && q != nil && q.Reach.Raw > 0 {
			e.RawFrom = min(e.RawFrom, p.wanted.From-q.Reach.Raw+1)
		}
		if p.evidence == nil {
			continue
		}
		some = some || len(p.evidence.Frozen)+len(p.evidence.Lacking) > 0
		e.RawFrom = min(e.RawFrom, p.evidence.RawFrom)
		e.Required = max(e.Required, p.evidence.Required)
		e.Notes = rd.appendNotes(e.Notes, p, p.evidence.Notes)
		for _, w := range rd.gaps(p) {
			if rd.MayMatch(w.Pattern) {
				e.Notes = rd.appendNotes(e.Notes, p, []tile.Noted{{Note: tile.Note{Kind: tile.Cause, Hash: p.hashOfGap(w)}, From: w.From, To: w.To}})
			}
		}
	}
	if some {
		e.Lacking = v.Lacking()
		e.Frozen = v.follow(v.expr, v.grid, false, func(e *Evidence) []coverage.Withheld { return e.Frozen })
	}
	return e
}

// hashOfGap leaves out the ends that are beyond what is read, so that a gap stays the same while a graph slides over it.
func (p *part) hashOfGap(gap coverage.Withheld) uint64 {
	if gap.From <= p.wanted.From {
		gap.From = -tile.Forever
	}
	if gap.To >= p.wanted.To {
		gap.To = tile.Forever
	}
	return rulebook.Hash(labels.New(gap.Pattern...).Hash(), uint64(gap.From), uint64(gap.To))
}

// gaps returns the steps that a selector leaves out of a part.
func (rd *read) gaps(p *part) []coverage.Withheld {
	switch {
	case p.evidence == nil || !rd.isRange():
		return nil
	case rd.lens.Gaps:
		return p.evidence.Withheld
	case rd.lens.Reading.Kind != reading.None:
		return p.evidence.Frozen
	}
	return nil
}

// appendNotes adds those on a part's steps, as notes on the steps that read them.
func (rd *read) appendNotes(dst []tile.Noted, p *part, notes []tile.Noted) []tile.Noted {
	for _, n := range notes {
		steps := tile.Span{From: n.From, To: n.To}
		if !steps.Within(p.wanted.Span).Empty() {
			steps = rd.Use.Lag.Readers(steps)
			dst = append(dst, tile.Noted{Note: n.Note, From: steps.From, To: steps.To})
		}
	}
	return dst
}

// notes returns those in the part's tiles.
func (p *part) notes() (all []tile.Noted) {
	for _, piece := range p.pieces {
		for n, steps := range piece.Notes {
			for step := range steps.And(piece.Steps).All {
				time := piece.Time(step)
				if last := len(all) - 1; last >= 0 && all[last].To == time-piece.Interval && all[last].Note == n {
					all[last].To = time
				} else {
					all = append(all, tile.Noted{Note: n, From: time, To: time})
				}
			}
		}
	}
	return all
}

// unknown returns the part's series that a failure may have cost.
func (p *part) unknown() (found []coverage.Withheld) {
	for _, n := range p.notes() {
		if n.Kind == tile.Unknown {
			found = append(found, coverage.Withheld{Pattern: rulebook.PatternOf(n.Labels), From: n.From, To: n.To})
		}
	}
	return found
}

// Notes returns those that have come with the values. It is for a view on which the query has been evaluated.
func (v *View) Notes() (all []tile.Noted) {
	fails := false
	for rd, p := range v.parts {
		notes := p.notes()
		if engine.TakesAnyName(rd.Use.Matchers) && v.reader != nil { // As in Prometheus, a rule that fails merely has no series.
			notes = slices.DeleteFunc(notes, func(n tile.Noted) bool { return n.Kind == tile.Failed })
		}
		others := slices.DeleteFunc(notes, func(n tile.Noted) bool { return n.Kind == tile.Unknown })
		fails = fails || len(others) < len(notes)
		all = rd.appendNotes(all, p, others)
	}
	if fails {
		for _, w := range v.Unknown() {
			all = append(all, tile.Noted{Note: tile.Note{Kind: tile.Unknown, Labels: labels.New(w.Pattern...)}, From: w.From, To: w.To})
		}
	}
	return tile.JoinNotes(append(all, v.sentNotes...), v.grid.Step)
}

// Unknown returns the query's results that are computed from a rule that fails.
func (v *View) Unknown() []coverage.Withheld {
	return v.followParts(v.expr, v.grid, false, (*part).unknown)
}
