package coverage

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

// NaiveWithhold is the twin of Withhold. It works everything out anew, from just what the certificate names.
func (r *Rule) NaiveWithhold(completeness *rosterview.Completeness, least float64, g engine.Grid) ([]Withheld, bool) {
	l := &listing{slices.Collect(completeness.Absent), slices.Collect(completeness.Complete()), nil, map[string]*rosterview.Absentee{}}
	for _, list := range completeness.Lists {
		for _, a := range list.Absentees {
			l.Whole[a.ID] = a
			if a.State == rosterview.Retired && !completeness.Names(a) {
				l.Retired = append(l.Retired, *a)
			}
		}
	}
	found := Replacements(completeness, r.producerLabel)
	return r.spread(r.expr, g, policy{forClients: true}, func(o *operand, g engine.Grid) ([]Withheld, bool) {
		return twin{o, followFleet(completeness, r.producerLabel)}.naiveWithhold(l, func() map[string]Replacement { return found }, least, g)
	})
}

type listing struct {
	Absent   []rosterview.Absentee
	Complete []*rosterview.Catalog
	Retired  []rosterview.Absentee
	Whole    map[string]*rosterview.Absentee // with all that they lack, also outside the query's windows
}

type twin struct {
	*operand
	fleet *follower
}

type feeding struct {
	groups   []uint64
	patterns []Pattern
}

func (o twin) fed(c *rosterview.Catalog) []uint64 { return o.feeding(part{catalog: c}).groups }

func (o twin) feeding(p part) (f feeding) {
	f.groups, f.patterns = o.feeds(p, o.fleet)
	return f
}

// runs returns the first and last positions of the stretches of g in which the operand reads up to a time in the span.
func (o twin) runs(g engine.Grid, span batch.Span) (runs [][2]int) {
	for _, s := range o.sources {
		from, to := stepsIn(g, span.From+s.lag, span.To+s.lag)
		if s.pinned {
			from, to = 0, g.Len()-1
			if -s.lag <= span.From || -s.lag > span.To {
				continue
			}
		}
		if run := [2]int{from, to}; from <= to && !slices.Contains(runs, run) {
			runs = append(runs, run)
		}
	}
	return runs
}

// A doubt is a group that an absentee is missing from at some step.
type doubt struct {
	pattern   Pattern
	absentees []*absence
	complete  []int    // where the other producers that feed it begin
	away      [][2]int // where one of those is not there after all
}

// An absence is an absentee's part in one group, as positions in the grid.
type absence struct {
	of      *rosterview.Absentee
	missing [][2]int
	excused [][2]int // where it is missing after all if nobody is complete
	away    [][2]int // where it is not complete in between
	down    [][2]int // where it gives nothing, and no longer counts against the group
	wasDown [][2]int // likewise, and it has come back since
	born    int      // before here it is not complete
	gone    int      // from here on it is not complete, even where it is not missing
}

// after returns the first position in g at which the operand reads past a time.
func (o twin) after(g engine.Grid, t int64) int {
	first := g.Len()
	for _, run := range o.runs(g, batch.Span{From: t, To: batch.Forever}) {
		first = min(first, run[0])
	}
	return first
}

// born returns the first position in g at which a producer has had a sample in a group.
func (o twin) born(g engine.Grid, c *rosterview.Catalog, group uint64) int {
	first := -1
	for _, s := range o.sources {
		s.selector.Lifetimes(c, func(l labels.Labels, life batch.Span) {
			o.groupsEver(&s, l, o.fleet.of(c), nil, func(p Pattern, during batch.Span) {
				if at := max(o.after(g, max(life.From, c.Born-1)), stepAfter(g, during.From)); p.hash() == group && (first < 0 || at < first) {
					first = at
				}
			})
		})
	}
	if first < 0 { // Its series there are forgotten.
		return o.after(g, c.Born-1)
	}
	return first
}

// away returns the stretches of g in which a producer had left a group that it came back to.
func (o twin) away(g engine.Grid, c *rosterview.Catalog, group uint64) (runs [][2]int) {
	var stays []batch.Span
	o.eachStay(c, o.fleet.of(c), func(p Pattern, steps batch.Span) {
		if p.hash() == group && !o.owns(p) {
			stays = append(stays, steps)
		}
	})
	for _, pause := range union(append(between(stays), o.alone(c)...), batch.Forever) {
		if first, last := stepsIn(g, pause.From, pause.To); max(first, o.born(g, c, group)) <= last && stays != nil {
			runs = append(runs, [2]int{max(first, o.born(g, c, group)), last})
		}
	}
	return runs
}

func stepAfter(g engine.Grid, t int64) int {
	first, _ := stepsIn(g, t, batch.Forever)
	return first
}

// excuse stops holding against a group the absentees whose successors can feed it.
func (o twin) excuse(l *listing, d *doubt, replacements func() map[string]Replacement, g engine.Grid) {
	for _, a := range d.absentees {
		r, ok := replacements()[a.of.ID]
		if !ok || a.of.State == rosterview.Live {
			continue
		}
		down := a.down
		a.down = nil
		if !o.owns(d.pattern) && !unmarked(d.pattern).rulesOut(a.of.Catalog, r.By) {
			gone := o.after(g, r.excuse(*l.Whole[a.of.ID]).Gone)
			if !slices.Contains(o.fed(r.By), d.pattern.hash()) && unmarked(d.pattern).setsApart(a.of.Catalog, r.By) {
				a.excused, a.down = slices.Clone(a.missing), down
			}
			a.gone, a.missing = min(a.gone, gone), slices.DeleteFunc(a.missing, func(m [2]int) bool { return m[0] >= gone })
			for i := range a.missing {
				a.missing[i][1] = min(a.missing[i][1], gone-1)
			}
		}
	}
}

func (o twin) naiveWithhold(r *listing, replacements func() map[string]Replacement, least float64, g engine.Grid) (withheld []Withheld, blank bool) {
	doubts := o.doubts(r, g)
	if len(doubts) == 0 {
		return nil, false
	}
	for i := range r.Absent {
		o.enter(doubts, &r.Absent[i], g)
	}
	o.count(doubts, r.Complete, g)
	dark := map[uint64]bool{}
	for group, d := range doubts {
		o.former(r, group, d, g)
		o.excuse(r, d, replacements, g)
		o.retired(r, group, d, g)
		for _, a := range d.absentees {
			a.away = append(o.away(g, a.of.Catalog, group), a.wasDown...)
		}
		before := len(withheld)
		if withheld = d.judge(withheld, least, g); adjoin(withheld[before:], g.Step) {
			results := unmarked(d.pattern).hash()
			dark[results] = dark[results] || withheld[before].From == g.Start && withheld[len(withheld)-1].To == g.At(g.Len()-1)
		}
	}
	lit := func(c *rosterview.Catalog) bool {
		return slices.ContainsFunc(o.feeding(part{catalog: c}).patterns, func(p Pattern) bool { return !dark[unmarked(p).hash()] })
	}
	blank = len(dark) > 0 && !slices.ContainsFunc(r.Complete, lit)
	for _, a := range r.Absent {
		blank = blank && (o.after(g, a.Gone) == 0 || !lit(a.Catalog))
	}
	return withheld, blank
}

// doubts finds the groups that lack something at a step of g.
func (o twin) doubts(r *listing, g engine.Grid) map[uint64]*doubt {
	doubts := map[uint64]*doubt{}
	for _, a := range r.Absent {
		for _, m := range a.Missing {
			lacking := o.feeding(o.partOf(a.Catalog, m))
			for i, group := range lacking.groups {
				if doubts[group] == nil && (o.runs(g, m.Span) != nil || o.down(g, &a, m, group) != nil) {
					doubts[group] = &doubt{pattern: lacking.patterns[i]}
				}
			}
		}
	}
	return doubts
}

// down returns the stretches of g in which something missing leaves a group without an absentee that is down.
func (o twin) down(g engine.Grid, a *rosterview.Absentee, m rosterview.Missing, group uint64) [][2]int {
	span, some := downFor(a, m)
	if !some || o.runs(g, span) == nil || !o.knowsGroups(m.Of) {
		return nil
	}
	if m.Of != nil && !a.LacksAll(m.Of) {
		others := o.feeding(o.partOf(a.Catalog, rosterview.Missing{Span: m.Span, Of: besideOnceDown(a, m)}))
		if slices.Contains(others.groups, group) {
			return nil
		}
	}
	return o.runs(g, span)
}

// enter adds an absentee to the doubts that it bears on. It is missing only from the groups of the series
// concerned, and complete in its others.
func (o twin) enter(doubts map[uint64]*doubt, a *rosterview.Absentee, g engine.Grid) {
	if gone := o.after(g, a.Gone); gone > 0 && a.State != rosterview.Retired {
		for _, group := range o.fed(a.Catalog) {
			if d := doubts[group]; d != nil {
				d.absentees = append(d.absentees, &absence{of: a, born: o.born(g, a.Catalog, group), gone: gone})
			}
		}
	}
	for _, m := range a.Missing {
		runs, open := o.runs(g, m.Span), m.Of != nil && m.Of.Open()
		for _, group := range o.feeding(o.partOf(a.Catalog, m)).groups {
			d, down := doubts[group], o.down(g, a, m, group)
			if d == nil || runs == nil && down == nil && !open {
				continue
			}
			if n := len(d.absentees); n == 0 || d.absentees[n-1].of != a { // Its series there have ended since.
				d.absentees = append(d.absentees, &absence{of: a})
			}
			own := d.absentees[len(d.absentees)-1]
			own.missing, own.down = append(own.missing, runs...), append(own.down, down...)
			if m.Of != nil && !open {
				own.wasDown = append(own.wasDown, down...)
			}
			if open && !o.carriesOn(a.Catalog, group, m.To) {
				own.gone = min(own.gone, o.after(g, m.To))
			}
		}
	}
}

// carriesOn reports whether a producer has series in a group that had begun by a time, and have not stopped.
func (o twin) carriesOn(c *rosterview.Catalog, group uint64, by int64) (found bool) {
	for _, s := range o.sources {
		s.selector.CarriedOn(c, func(l labels.Labels, first int64) {
			o.groupsOf(&s, l, o.fleet.of(c), nil, func(p Pattern) {
				found = found || p.hash() == group && !o.owns(p) && o.lastStep(first-1) <= o.lastStep(by)
			})
		})
	}
	return found
}

func (o twin) count(doubts map[uint64]*doubt, complete []*rosterview.Catalog, g engine.Grid) {
	for _, c := range complete {
		for _, group := range o.fed(c) {
			if d := doubts[group]; d != nil {
				d.complete = append(d.complete, o.born(g, c, group))
				d.away = append(d.away, o.away(g, c, group)...)
			}
		}
	}
}

// judge appends the runs of steps at which the group is withheld.
func (d *doubt) judge(withheld []Withheld, least float64, g engine.Grid) []Withheld {
	if _, blind := d.pattern.find(blindLabel); blind {
		least = 1
	}
	edges := append([]int{g.Len()}, d.complete...)
	for _, a := range d.absentees {
		edges = append(edges, a.born, a.gone)
		for _, m := range slices.Concat(a.missing, a.excused, a.away, a.down, d.away) {
			edges = append(edges, m[0], m[1]+1)
		}
	}
	slices.Sort(edges)
	edges = slices.Compact(edges)
	running := false
	for i, at := range edges[:len(edges)-1] {
		complete, missing := len(slices.DeleteFunc(slices.Clone(d.complete), func(born int) bool { return born > at })), 0
		elsewhere := func(m [2]int) bool { return at < m[0] || m[1] < at }
		complete -= len(slices.DeleteFunc(slices.Clone(d.away), elsewhere))
		for _, a := range d.absentees {
			if slices.ContainsFunc(a.missing, func(m [2]int) bool { return m[0] <= at && at <= m[1] }) {
				missing++
			} else if a.born <= at && at < a.gone && len(slices.DeleteFunc(slices.Clone(a.away), elsewhere)) == 0 {
				complete++
			}
		}
		for _, a := range d.absentees {
			here := func(m [2]int) bool { return !elsewhere(m) }
			if complete == 0 && slices.ContainsFunc(a.excused, here) && !slices.ContainsFunc(a.missing, here) {
				missing++
			}
		}
		allDown := complete+missing == 0 && slices.ContainsFunc(d.absentees, func(a *absence) bool {
			return slices.ContainsFunc(a.down, func(m [2]int) bool { return !elsewhere(m) })
		})
		if !allDown && covered(complete, missing, least) {
			running = false
			continue
		}
		if !running || withheld[len(withheld)-1].Down != allDown {
			running, withheld = true, append(withheld, Withheld{Pattern: unmarked(d.pattern), From: g.At(at), Coverage: 1, Down: allDown, lone: true})
		}
		w := &withheld[len(withheld)-1]
		w.To, w.Coverage = g.At(edges[i+1]-1), min(w.Coverage, share(complete, missing))
		w.takeIn(Withheld{lone: complete+missing <= 1, shared: complete+missing > 1})
	}
	return withheld
}

// AsTheTwinKnows takes out whether a group that is down has one outage, since the twin does not count those.
func AsTheTwinKnows(withheld []Withheld, blank bool) ([]Withheld, bool) {
	for i := range withheld {
		withheld[i].lone, withheld[i].shared = withheld[i].lone || withheld[i].Down, withheld[i].shared && !withheld[i].Down
	}
	return withheld, blank
}

// former adds to a doubt the producers whose series in it have all ended, while their others go on.
func (o twin) former(r *listing, group uint64, d *doubt, g engine.Grid) {
	all := slices.Clone(r.Absent)
	for _, c := range r.Complete {
		all = append(all, rosterview.Absentee{Catalog: c})
	}
	for _, a := range all {
		gone := 0
		for _, s := range o.sources {
			until := func(l labels.Labels, end int) {
				o.groupsEver(&s, l, o.fleet.of(a.Catalog), nil, func(p Pattern, during batch.Span) {
					if p.hash() == group {
						gone = max(gone, min(end, stepAfter(g, during.To)))
					}
				})
			}
			s.selector.Ended(a.Catalog, batch.Never, func(l labels.Labels, last int64) { until(l, o.after(g, last)) })
			s.selector.Active(a.Catalog, func(l labels.Labels) { until(l, g.Len()) })
		}
		if gone == 0 || o.owns(d.pattern) || slices.Contains(o.fed(a.Catalog), group) {
			continue
		}
		i := slices.IndexFunc(d.absentees, func(known *absence) bool { return known.of.ID == a.ID })
		if i < 0 {
			i, d.absentees = len(d.absentees), append(d.absentees, &absence{of: &a})
		}
		for _, m := range a.Missing { // Its own series may have stopped long before their partners ended.
			if (m.Of == nil || m.Of.Open()) && slices.Contains(o.feeding(o.partOf(a.Catalog, m)).groups, group) && !o.carriesOn(a.Catalog, group, m.To) {
				gone = min(gone, o.after(g, m.To))
			}
		}
		d.absentees[i].born, d.absentees[i].gone = o.born(g, a.Catalog, group), gone
	}
}

// retired adds to a doubt the producers that fed it and have left since.
func (o twin) retired(r *listing, group uint64, d *doubt, g engine.Grid) {
	for _, a := range slices.Concat(r.Retired, r.Absent) {
		if a.State != rosterview.Retired {
			continue
		} else if groups, _ := o.feeds(part{catalog: a.Catalog, ended: true}, o.fleet); !slices.Contains(groups, group) {
			continue
		}
		i := slices.IndexFunc(d.absentees, func(known *absence) bool { return known.of.ID == a.ID })
		if i < 0 {
			i, d.absentees = len(d.absentees), append(d.absentees, &absence{of: &a})
		}
		d.absentees[i].born, d.absentees[i].gone = o.born(g, a.Catalog, group), o.after(g, a.Through-1)
		var lasts []int64
		for _, s := range o.sources {
			s.selector.Lifetimes(a.Catalog, func(l labels.Labels, life batch.Span) {
				o.groupsEver(&s, l, o.fleet.of(a.Catalog), nil, func(p Pattern, during batch.Span) {
					if p.hash() == group {
						lasts = append(lasts, min(o.lastStep(life.To), during.To))
					}
				})
			})
		}
		if lasts != nil && slices.Max(lasts) < o.lastStep(a.Through-endingTogether) {
			d.absentees[i].gone = stepAfter(g, slices.Max(lasts))
		}
	}
}

// feeds returns the groups that a part of a producer feeds.
func (o *operand) feeds(of part, fleet *follower) (groups []uint64, patterns []Pattern) {
	seen, f := map[uint64]bool{}, fleet.of(of.catalog)
	for i := range o.sources {
		o.each(&o.sources[i], of, f, func(p Pattern) {
			if group := p.hash(); !seen[group] {
				seen[group], groups, patterns = true, append(groups, group), append(patterns, slices.Clone(p))
			}
		})
	}
	return groups, patterns
}
