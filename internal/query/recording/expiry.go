package recording

import (
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/function"
	"vouch/internal/promql/partial"
	"vouch/internal/query/coverage"
	"vouch/internal/query/reading"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/query/recording/tile"
)

// Prometheus saves a step when it is new. Here a step that is not pinned is evaluated from the samples that are left, so it would
// shrink as those expire. Such a step is withheld instead, until it is itself older than the horizon, and is gone like a sample.

// longestDelay is how old a step may be when an alert decides it, unless a tenth of the retention is less.
const longestDelay = 3600_000

// expires reports whether a rule's steps go with their samples.
func (s *Session) expires(r *rulebook.Rule) bool {
	term := s.State.Terms[r.Term]
	hasArchive := term != nil && term.Retention > 0
	return s.Horizon != 0 && !hasArchive && r.Query != nil && !r.Sent && !r.ReadsItself() && r.Query.Reach.Raw > 0
}

// oldestSteps returns those of a rule that have lost some of the samples that they had when they were new. fits says whether its window does in the retention.
func (s *Session) oldestSteps(r *rulebook.Rule) (short tile.Span, fits bool) {
	kept, needs := s.Taken-s.Horizon, r.Query.Reach.Raw
	if fits = needs <= kept-min(kept/10, longestDelay); !fits {
		// Each step makes do, as in Prometheus. What it has there varies by a block, which is a tenth of the retention.
		needs = kept - kept/10
	}
	short = tile.Span{From: s.Horizon, To: min(s.Horizon+needs, partial.Floor(s.Taken-r.Delay(), r.Interval)-r.Interval) - 1}
	if r.Query.HasTerms { // What it reads of archives is not gone.
		short.From = -tile.Forever
	}
	return short, fits
}

// readersOfShort returns the steps of a rule whose windows end at short steps of other rules, as with `r offset 2w`.
// Only a rule that does not fit in the retention has any beyond its own oldest.
func (s *Session) readersOfShort(r *rulebook.Rule) (steps []tile.Span) {
	if _, fits := s.oldestSteps(r); fits || !r.Query.ReadsRules() {
		return nil
	} else if known, ok := s.shortReaders.Load(r); ok {
		return known.([]tile.Span)
	}
	for _, u := range r.Query.Uses {
		if u == nil || u.Lag.Until != 0 || engine.TakesAnyName(u.Matchers) {
			continue
		}
		for _, input := range u.Rules {
			if s.expires(input) {
				oldest, _ := s.oldestSteps(input)
				for _, short := range append([]tile.Span{oldest}, s.readersOfShort(input)...) {
					steps = append(steps, tile.Span{From: short.From + u.Lag.Near, To: short.To + u.Lag.Near})
				}
			}
		}
	}
	steps, _ = tile.Always.Split(steps)
	s.shortReaders.Store(r, steps)
	return steps
}

// leaveOutExpired notes in a part's layout the steps whose samples have expired, wholly or in part.
func (v *View) leaveOutExpired(rd *read, p *part) {
	s, r := v.session, p.rule
	if !s.expires(r) || p.wanted.From-r.Query.Reach.Raw >= s.Horizon {
		return
	}
	within := func(span tile.Span) []tile.Span {
		if steps := p.wanted.Within(span); !steps.Empty() {
			return []tile.Span{steps.Span}
		}
		return nil
	}
	oldest, _ := s.oldestSteps(r)
	takesAll := v.reader == nil && rd.lens == Lens{} // A client has asked that nothing be withheld.
	isWindow := (rd.isRange() || rd.inSubquery()) && rd.Use.Lag.Until == 0
	leavesOut := isWindow && !takesAll && !rd.asksPresence()
	shownFrom := oldest.From
	if leavesOut {
		shownFrom = oldest.To + 1
	}
	p.expired, p.evaluated = within(tile.Span{From: -tile.Forever, To: shownFrom - 1}), within(tile.Span{From: shownFrom, To: tile.Forever})

	makesDo := v.lens.Reading.Kind != reading.None && v.spansRetention(rd, r) && !slices.ContainsFunc(rd.Path, function.GrowsWithWindow.In)
	back := v.grid.Start - (p.wanted.At.Start - p.wanted.Width + 1)
	if clipped := (tile.Span{From: max(s.Horizon+back, v.grid.Start), To: min(oldest.To+back, v.grid.End)}); leavesOut && !makesDo && !clipped.Empty() {
		p.clipped = &clipped
	}

	// For a window that begins before the horizon, to begin a few steps later is as if the retention were that much shorter.
	// That needs no evidence, which would have each step of a month's error budget judged.
	lag, read := rd.Use.Lag, oldest.Within(p.wanted.Span)
	endsThere := v.grid.Start-lag.Near < oldest.To+r.Interval
	if weighs := 10*(read.To-read.From) > lag.Far-lag.Near || p.clipped != nil; !leavesOut || endsThere || weighs {
		p.short = within(oldest)
	}
	for _, steps := range s.readersOfShort(r) {
		p.short = append(p.short, within(steps.Within(tile.Span{From: oldest.To + 1, To: tile.Forever}))...)
	}
}

// Clipped returns the query's steps at which a window lacks some steps of a rule that a Prometheus with the same retention would have.
// However few those are, no alert may be decided on the rest, but see spansRetention. The view may be nil.
func (v *View) Clipped() (steps []coverage.Withheld) {
	if v != nil && v.lens.MinCoverage > 0 {
		for rd, p := range v.parts {
			if p.clipped == nil || engine.TakesAnyName(rd.Use.Matchers) {
				continue
			}
			cancelsOut := func(n parser.Node) bool { return v.cancelsOut(n, *p.clipped) }
			if !v.spansRetention(rd, p.rule) || !slices.ContainsFunc(rd.Path, cancelsOut) {
				steps = append(steps, coverage.Withheld{From: p.clipped.From, To: p.clipped.To})
			}
		}
	}
	return steps
}

// spansRetention reports whether a window is about as long as the time for which a rule has whole steps. An alert reads that like a longer one,
// unless it takes a total that would shrink. Otherwise an error budget would be unknown after each expiry.
func (v *View) spansRetention(rd *read, r *rulebook.Rule) bool {
	oldest, _ := v.session.oldestSteps(r)
	whole := v.session.Taken - oldest.To
	return rd.Use.Lag.Far-rd.Use.Lag.Near >= whole-whole/10
}

// cancelsOut reports whether a node is a quotient of totals that are all clipped alike.
func (v *View) cancelsOut(n parser.Node, clipped tile.Span) bool {
	quotient, ok := n.(*parser.BinaryExpr)
	if !ok || quotient.Op != parser.DIV {
		return false
	}
	alike := map[*read]bool{}
	for rd, p := range v.parts {
		at := slices.Index(rd.Path, n)
		isAlike := p.clipped != nil && *p.clipped == clipped
		if at >= 0 && isAlike && slices.ContainsFunc(rd.Path[at:], function.GrowsWithWindow.In) {
			alike[rd] = true
		}
	}
	above, below := len(parser.ExtractSelectors(quotient.LHS)), len(parser.ExtractSelectors(quotient.RHS))
	return above > 0 && below > 0 && len(alike) == above+below
}

// addShort withholds some steps that have lost samples, in every reading.
func (e *Evidence) addShort(r *rulebook.Rule, steps tile.Span) {
	withheld := coverage.Withheld{Pattern: r.Pattern(nil), From: steps.From, To: steps.To}
	e.Withheld, e.Frozen = append(e.Withheld, withheld), append(e.Frozen, withheld)
	e.Notes = append(e.Notes, tile.Noted{Note: tile.Note{Kind: tile.Short, Text: r.Name, Since: steps.From, Until: steps.To}, From: steps.From, To: steps.To})
}
