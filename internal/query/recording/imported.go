package recording

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"strconv"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"

	"vouch/internal/promql/engine"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/query/recording/tile"
	"vouch/internal/wire/batch"
)

// An import begins somewhere, so its samples do not fill a rule's first windows. The Prometheus that it is from had more, and its results
// came along. At such a step a result takes their value, and keeps its own labels. So it is one series to ranges, other rules and archives.
//
// That goes by saved samples alone, and by each step for itself. A result takes the value of its imported copies if
//
//   - some copy's inputs had no series one window earlier, and
//   - the copies account for all of its inputs, so that no site's part passes for the whole.
//
// A series is no copy while the rule has no input with its added labels. But several sources may have the same labels, or none.
// So a rule that only grows with its samples never takes less than its own value, and any other takes nothing beside an input that was not imported.

// ImportSender is the name of any import as a sender.
const ImportSender = "import"

// FromImports has the series of a producer that has left the roster too, whose sender is not known.
var FromImports = labels.MustNewMatcher(labels.MatchRegexp, engine.SenderLabel, ImportSender+"|unknown")

// An Imported is a series that was imported under a rule's name.
type Imported struct {
	promql.Series // with its stale markers
	// Presumed says that its producer has left the roster, which alone knew who sent it. It then stands only where all of its site's inputs begin.
	Presumed bool
}

// A standIn is an imported series as the copy of one result.
type standIn struct {
	mark   labels.Labels // what it has beyond the result's labels
	points []point
	filled []bool // by step
}

// takeImported changes the values of a rule's results on a grid.
func (s *Session) takeImported(ctx context.Context, r *rulebook.Rule, g engine.Grid, results promql.Matrix) error {
	if len(results) == 0 || !r.LooksBack() {
		return nil
	}
	imported, err := s.Source.Imported(ctx, r, tile.Span{From: g.Start - orLookback(0) + 1, To: g.End + r.ImportLead()})
	if len(imported) == 0 || err != nil {
		return err
	}
	presence := presenceOfInputs(r, imported, rulebook.Selector)
	if presence == "" {
		return nil
	}
	window := r.Query.Reach.Window
	earlier, err := s.groups(ctx, r, presence, engine.Grid{Start: g.Start - window, End: g.End - window, Step: g.Step})
	if err != nil {
		return err
	}
	copies := newLabelIndex(imported, func(c Imported) labels.Labels { return c.Metric })
	var present, foreign *groups
	for _, result := range results {
		standIns := standInsOf(result.Metric, copies, earlier, r.Interval)
		if !slices.ContainsFunc(standIns, func(c standIn) bool { return slices.Contains(c.filled, false) }) {
			continue
		} else if present == nil {
			if present, err = s.groups(ctx, r, presence, g); err != nil {
				return err
			} else if foreign, err = s.foreignGroups(ctx, r, imported, g); err != nil {
				return err
			}
		}
		replace(r, result, standIns, present, foreign.stepsOf(result.Metric, labels.EmptyLabels()))
	}
	return nil
}

// foreignGroups returns the inputs that no import has. A rule that only grows needs none.
func (s *Session) foreignGroups(ctx context.Context, r *rulebook.Rule, imported []Imported, g engine.Grid) (*groups, error) {
	if r.OnlyGrows() {
		return newGroups(nil, g), nil
	}
	return s.groups(ctx, r, presenceOfInputs(r, imported, func(input []*labels.Matcher) string {
		return fmt.Sprintf("%s unless ignoring (%s) %s", rulebook.Selector(input), engine.SenderLabel, rulebook.Selector(append(slices.Clip(input), FromImports)))
	}), g)
}

// presenceOfInputs returns a query for the groups in which a rule has inputs, by the labels of some series. It is "" if the rule has none.
func presenceOfInputs(r *rulebook.Rule, series []Imported, selecting func(input []*labels.Matcher) string) string {
	names := map[string]bool{}
	for _, s := range series {
		for _, name := range namesOf(s.Metric) {
			if !r.Labels.Has(name) {
				names[strconv.Quote(name)] = true
			}
		}
	}
	var each []string
	for _, input := range r.Alone().Uses[0].RawInputs() {
		each = append(each, fmt.Sprintf("group by (%s) (%s)", strings.Join(slices.Sorted(maps.Keys(names)), ", "), selecting(input)))
	}
	slices.Sort(each)
	return strings.Join(each, " or ")
}

// standInsOf returns the copies that have all of a result's labels, those with the fewest more first.
func standInsOf(result labels.Labels, copies *labelIndex[Imported], earlier *groups, interval int64) (all []standIn) {
	names := namesOf(result)
	for c := range copies.agreeing(result) {
		if !hasNamesOf(c.Metric, result) {
			continue
		}
		// A gateway gives the label of a sender's shard only to results.
		mark := labels.NewBuilder(c.Metric.DropReserved(schema.IsMetadataLabel)).Del(names...).Del(batch.SenderShardLabel).Labels()
		inputs := c.Metric
		if c.Presumed {
			inputs = mark
		}
		all = append(all, standIn{mark, standingPoints(c.Series, interval), earlier.stepsOf(inputs, mark)})
	}
	slices.SortStableFunc(all, func(a, b standIn) int { return a.mark.Len() - b.mark.Len() })
	return all
}

// standingPoints lets each stand until the next, if that comes within the lookback, and else for an interval. An import ends with no stale marker.
func standingPoints(series promql.Series, interval int64) []point {
	points := pointsOf([]promql.Series{series})
	for i, p := range points {
		if p.until > p.t+orLookback(0) {
			points[i].until = p.t + min(interval, orLookback(0))
		}
	}
	return points
}

// at returns the point that stands at a step, or else the first before the next step, since a Prometheus evaluates at times of its own.
func (c standIn) at(step, interval int64) (_ point, found bool) {
	i := sort.Search(len(c.points), func(i int) bool { return c.points[i].until > step })
	if i == len(c.points) || c.points[i].t >= step+interval {
		return point{}, false
	}
	return c.points[i], true
}

// replace gives a result the values of its copies, at the steps at which they stand and no input is foreign.
func replace(r *rulebook.Rule, result promql.Series, copies []standIn, present *groups, foreign []bool) {
	inputs := slices.Collect(present.agreeing(result.Metric))
	merge, onlyGrows := merges[r.Outermost()], r.OnlyGrows()
	isCopy := make([][]bool, len(copies)) // by step
	for i, c := range copies {
		isCopy[i] = present.stepsOf(c.mark, c.mark)
	}
	var marks []labels.Labels
	valueAt := func(t int64) (all point, stands bool) {
		step := present.step(t)
		marks = marks[:0]
		for i, c := range copies {
			p, found := c.at(t, r.Interval)
			switch {
			case !found, !isCopy[i][step]:
				continue
			case len(marks) > 0 && c.mark.Len() > marks[0].Len(): // It is of a result with more labels.
				continue
			case len(marks) == 0:
				all = p
			case merge == nil || all.h != nil || p.h != nil:
				return all, false
			default:
				all.f = merge(all.f, p.f)
			}
			marks, stands = append(marks, c.mark), stands || !c.filled[step]
		}
		return all, stands && !foreign[step] && !slices.ContainsFunc(inputs, func(in group) bool {
			return in.steps[step] && !slices.ContainsFunc(marks, in.has)
		})
	}
	isPart := func(imported, own float64) bool { return onlyGrows && imported < own }
	for i, own := range result.Floats {
		if p, stands := valueAt(own.T); stands && p.h == nil && !isPart(p.f, own.F) {
			result.Floats[i].F = p.f
		}
	}
	for i, own := range result.Histograms {
		if p, stands := valueAt(own.T); stands && p.h != nil && !isPart(p.h.Count, own.H.Count) {
			result.Histograms[i].H = p.h
		}
	}
}

func add(a, b float64) float64 { return a + b }

// merges make one result of several sites'. The values of any other expression do not merge.
var merges = map[parser.ItemType]func(a, b float64) float64{parser.SUM: add, parser.COUNT: add, parser.MIN: math.Min, parser.MAX: math.Max}

// A group is some labels, and the steps at which inputs have them.
type group struct {
	labels labels.Labels
	steps  []bool
}

func (g group) has(mark labels.Labels) bool {
	all := true
	mark.Range(func(l labels.Label) { all = all && g.labels.Get(l.Name) == l.Value })
	return all
}

// groups are those of a rule's inputs on a grid.
type groups struct {
	*labelIndex[group]
	grid  engine.Grid
	known map[[2]labels.Labels][]bool // what stepsOf has returned
}

func (s *Session) groups(ctx context.Context, r *rulebook.Rule, presence string, g engine.Grid) (*groups, error) {
	series, err := s.Source.Saved(ctx, r, presence, g)
	return newGroups(series, g), err
}

func newGroups(series promql.Matrix, g engine.Grid) *groups {
	found := &groups{grid: g, known: map[[2]labels.Labels][]bool{}}
	all := make([]group, len(series))
	for i, one := range series {
		all[i] = group{one.Metric, make([]bool, g.Len())}
		for _, p := range one.Floats {
			all[i].steps[found.step(p.T)] = true
		}
	}
	found.labelIndex = newLabelIndex(all, func(g group) labels.Labels { return g.labels })
	return found
}

func (gs *groups) step(t int64) int64 { return (t - gs.grid.Start) / max(1, gs.grid.Step) }

// stepsOf returns those at which some group that agrees with a series has a mark.
func (gs *groups) stepsOf(series, mark labels.Labels) []bool {
	key := [2]labels.Labels{series, mark}
	if gs.known[key] == nil {
		steps := make([]bool, gs.grid.Len())
		for g := range gs.agreeing(series) {
			if g.has(mark) {
				for i, has := range g.steps {
					steps[i] = steps[i] || has
				}
			}
		}
		gs.known[key] = steps
	}
	return gs.known[key]
}
