package coverage

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

// A service of thousands of pods lacked three at some step last week, and all its pods have been replaced since. To show
// the step takes no list of them: thirty that had samples then prove it. That is what keeps a long graph of a large fleet affordable.

// A shortfall is some old steps at which a group lacks the same number of producers, and too few are known to be complete.
type shortfall struct {
	run
	missing int
}

// enough returns how many producers must have had samples for a group to be shown. The missing ones may be among them.
func (s shortfall) enough(least float64) int {
	if s.missing == 1 {
		return 2
	}
	return int(min(math.Ceil(float64(s.missing)/(1-least)), math.MaxInt32)) + 1
}

// outnumber takes out of what is withheld the steps at which the raw store has enough producers. It reports whether there were any.
func (o *operand) outnumber(withheld []Withheld, r *rosterview.Completeness, least float64, g engine.Grid) (rest []Withheld, found bool) {
	s := &o.sources[0]
	oneSeriesShowsIt := len(o.selected) == 1 && s.plain() && !s.pinned // that its producer feeds the group, and the index finds it
	if !oneSeriesShowsIt || least == 1 {
		return withheld, false
	}
	type claim struct {
		shortfall
		of int
	}
	var claims []claim
	for i, w := range withheld {
		for _, short := range w.shortfalls {
			claims = append(claims, claim{short, i})
		}
	}
	if claims == nil {
		return withheld, false
	}
	slices.SortFunc(claims, func(a, b claim) int {
		return cmp.Or(cmp.Compare(b.last, a.last), withheld[a.of].Pattern.compare(withheld[b.of].Pattern))
	})
	hasEnough := r.Recall.RawCount()
	shown := make([][]batch.Span, len(withheld))
	groups := map[uint64]*rosterview.Group{}
	for _, c := range claims {
		pattern := withheld[c.of].Pattern
		hash := pattern.hash()
		if groups[hash] == nil {
			groups[hash] = o.seriesOf(pattern)
		}
		for step := c.last; step >= c.first; {
			times, enough := hasEnough(groups[hash], step-s.lag, c.enough(least))
			steps := overlap(s.steps(times), batch.Span{From: c.first - 1, To: step})
			if enough {
				shown[c.of] = append(shown[c.of], steps)
				found = true
			}
			first, _ := stepsIn(g, steps.From, steps.To)
			step = g.At(first) - max(g.Step, 1)
		}
	}
	for i, w := range withheld {
		for _, span := range except([]batch.Span{{From: w.From - 1, To: w.To}}, union(shown[i], batch.Forever)) {
			if steps, some := runIn(g, span); some {
				rest = append(rest, Withheld{Pattern: w.Pattern, From: steps.first, To: steps.last, Coverage: w.Coverage, Down: w.Down})
			}
		}
	}
	return rest, found
}

// seriesOf describes the series that feed one group of an operand with one source.
func (o *operand) seriesOf(group Pattern) *rosterview.Group {
	s := &o.sources[0]
	return &rosterview.Group{
		Name:     fmt.Sprintf("%s %q", o.identity(), group),
		Matchers: s.about(group, batch.Span{}).Matchers,
		Has:      func(l labels.Labels) bool { return slices.Equal(s.groupOf(l, nil).spelled(o.by), group) },
	}
}
