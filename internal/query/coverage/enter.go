package coverage

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

func (t *producerCount) enter(a *rosterview.Absentee, sign int) { t.enterAs(a, t.pairing.of(a), sign) }

// isExact reports whether the absentee that is being entered is right at all steps. Otherwise none of its series is presumed down by the ceiling.
func (t *producerCount) isExact() bool { return t.until == batch.Forever }

// enterAs adds an absentee to the groups that it bears on. It is missing only from those of the series
// concerned, and complete in its others.
func (t *producerCount) enterAs(a *rosterview.Absentee, replaced Replacement, sign int) {
	down := t.firstDown(a)
	t.until = batch.Forever
	if down >= t.ceiling {
		t.until, t.nextDown = min(down, batch.Forever-1), min(t.nextDown, down)
	}
	t.changed = true
	d := t.desk
	d.begin(len(a.Missing))
	fed := make([]*group, 0, 32)
	for _, m := range a.Missing {
		if unexcused, excused := a.Unexcused(m); excused {
			t.addExcused(a, unexcused)
		} else if m.Of != nil && m.Of.Open() || t.reaches(m.To) {
			fed = t.appendGroups(fed[:0], t.partOf(a.Base(), m))
			d.addLack(m, fed)
		}
	}
	lacks := d.lacks
	outages := t.outagesOf(a)
	if len(lacks)+len(outages) == 0 && a.State == rosterview.Live {
		return
	}
	t.enterOutages(a, outages, replaced, sign)
	footprint := t.keepFootprint(a.Base())
	own, life := footprint.own.countIn(), t.lifetimeOf(a.Base(), footprint)
	own.aside += sign
	t.countLifetime(life, own, -sign)
	feeds := batch.Span{From: life.born, To: t.lastStep(a.Gone)}
	var left map[*group]int64
	if a.State != rosterview.Retired {
		t.add(&own.timeline, batch.Span{From: batch.Never, To: feeds.To}, stepCount{present: 1}, sign)
	} else if len(lacks) > 0 || t.reaches(a.Through) {
		// It was complete while it lasted, or else a scale-down would take steps out of a graph that had been shown.
		own = t.remember(part{catalog: a.Catalog, ended: true}).countIn()
		feeds.To = t.lastStep(a.Through - 1)
		left = t.left(a)
	} else {
		return
	}
	carried := t.carried(a, lacks)
	differs := len(left)+len(carried) > 0 || slices.ContainsFunc(outages, func(o outage) bool { return o.over })
	feedsAllAlike := replaced.By == nil && life.isUneventful() && !differs
	if feedsAllAlike && d.touchesOnly(own) {
		t.traceWithin(own, feeds, a.StandsFor(), sign)
		return
	}
	groups := map[*group]batch.Span{} // with the steps at which it feeds them
	for _, g := range d.touched {
		groups[g] = batch.Span{}
	}
	for g, to := range life.former { // It may be their partners that have ended, long after it went silent.
		groups[g] = batch.Span{From: life.from(g), To: min(to, t.lastStep(a.Gone))}
	}
	for _, g := range own.groups {
		groups[g] = batch.Span{From: life.from(g), To: feeds.To}
	}
	for g, to := range left {
		groups[g] = batch.Span{From: life.from(g), To: to}
	}
	for g, feeds := range groups {
		excused := batch.Forever
		if replaced.By != nil && !g.own && !g.pattern.rulesOut(a.Catalog, replaced.By) {
			excused = t.lastStep(replaced.gone(a))
		}
		here := d.lacksIn(d.row(g))
		since, carries := carried[g]
		if !carries {
			since = batch.Forever
		}
		away := appendPastOutages(slices.Concat(life.away[g], life.alone), outages, g)
		t.trace(&t.classOf(g).timeline, here, t.untilDown(feeds, here, since), away, excused, a.StandsFor(), sign)
		t.classOf(g).noteLacks(len(here) > 0, sign*a.StandsFor())
		if excused != batch.Forever && len(here) > 0 && t.isLeftUnfed(g, a, replaced.By) {
			for _, m := range union(t.appendMissing(nil, here), batch.Forever) {
				t.add(&t.classOf(g).timeline, batch.Span{From: max(m.From, excused), To: m.To}, stepCount{replaced: 1}, sign)
			}
		}
	}
}

// traceWithin is for an absentee that feeds all its groups at the same steps, and lacks nothing of any other.
func (t *producerCount) traceWithin(own *class, feeds batch.Span, producers, sign int) {
	d := t.desk
	if len(own.groups) == 0 {
		return
	} else if allAlike := slices.Equal(d.rows[d.words:], d.rows[:len(d.rows)-d.words]); allAlike {
		lacks := d.lacksIn(d.rows[:d.words])
		t.trace(&own.timeline, lacks, t.untilDown(feeds, lacks, batch.Forever), nil, batch.Forever, producers, sign)
		own.noteLacks(len(lacks) > 0, sign*producers)
		return
	}
	// It is complete in its class, and each group takes off what it lacks. That is worked out once for those that lack the same.
	t.add(&own.timeline, feeds, stepCount{complete: 1}, sign)
	d.traced, d.edges = d.traced[:0], d.edges[:0]
	for _, g := range own.groups {
		row := d.row(g)
		if slices.Max(row) == 0 {
			continue
		}
		const mostCompared = 16
		recent := d.traced[max(0, len(d.traced)-mostCompared):]
		i := slices.IndexFunc(recent, func(o tracing) bool { return slices.Equal(o.row, row) })
		var found tracing
		if i >= 0 {
			found = recent[i]
		} else {
			found = t.traceRow(row, feeds, producers)
		}
		c := t.classOf(g)
		c.noteLacks(true, sign*producers)
		for _, e := range d.edges[found.from:found.to] {
			c.timeline.change(e.after, e.stepCount, sign)
		}
	}
}

// traceRow works out how an absentee with some lacks differs from one that is complete at the steps that it feeds.
func (t *producerCount) traceRow(row []uint64, feeds batch.Span, producers int) tracing {
	d := t.desk
	lacks := d.lacksIn(row)
	d.draft = timeline{pending: d.draft.pending[:0], isDraft: true}
	t.add(&d.draft, feeds, stepCount{complete: 1}, -1)
	t.trace(&d.draft, lacks, t.untilDown(feeds, lacks, batch.Forever), nil, batch.Forever, producers, 1)
	from := len(d.edges)
	d.edges = append(d.edges, d.draft.pending...)
	if d.draft.first != (stepCount{}) {
		d.edges = append(d.edges, edge{batch.Never, d.draft.first})
	}
	d.traced = append(d.traced, tracing{row, from, len(d.edges)})
	return d.traced[len(d.traced)-1]
}

// addExcused has series that their sender leaves out count only in the groups that it has not fed with others. Or else those would seem to be zero.
func (t *producerCount) addExcused(a *rosterview.Absentee, m rosterview.Missing) {
	if !t.reaches(m.To) {
		return
	}
	if starved := t.starved(a, m, a.Beside(m.Of)); len(starved) > 0 {
		t.desk.addLack(m, starved)
	}
}

// starved returns the groups of something missing that some other series of the absentee do not feed.
func (t *producerCount) starved(a *rosterview.Absentee, m rosterview.Missing, others *rosterview.Absence) []*group {
	fed := t.find(t.partOf(a.Base(), rosterview.Missing{Span: m.Span, Of: others}))
	return slices.DeleteFunc(t.appendGroups(nil, t.partOf(a.Base(), m)), fed.has)
}

// carried returns the groups that an absentee goes on feeding though some of its series have stopped, with the steps after which it has.
// That matters only once those are presumed down, which in most outages is never.
func (t *producerCount) carried(a *rosterview.Absentee, lacks []rosterview.Missing) (since map[*group]int64) {
	if !t.isExact() || !slices.ContainsFunc(lacks, func(l rosterview.Missing) bool { return l.Of != nil && l.Of.Open() && l.To != batch.Forever }) {
		return nil
	}
	f, scratch := t.fleet.of(a.Catalog), make(Pattern, 0, 8)
	for i := range t.sources {
		s := &t.sources[i]
		s.selector.CarriedOn(a.Catalog, func(l labels.Labels, first int64) {
			t.groupsOf(s, l, f, scratch, func(pattern Pattern) {
				if t.owns(pattern) {
					return
				} else if since == nil {
					since = map[*group]int64{}
				}
				g, from := t.group(pattern), t.lastStep(first-1)
				if was, known := since[g]; !known || from < was {
					since[g] = from
				}
			})
		})
	}
	return since
}

// untilDown ends the steps at which an absentee feeds a group where its series are presumed down, unless others had carried
// on there since an earlier step. Or else one broken exporter on every host would leave nobody complete, for good.
func (t *producerCount) untilDown(feeds batch.Span, lacks []rosterview.Missing, carried int64) batch.Span {
	for _, l := range lacks {
		if down := t.lastStep(l.To); l.Of != nil && l.Of.Open() && down < carried {
			feeds.To = min(feeds.To, down)
		}
	}
	return feeds
}

// trace adds to a timeline the steps at which an absentee is missing, and the others of those that it
// feeds and is not away at, at which it is complete. After the step excused it is neither.
func (t *producerCount) trace(l *timeline, lacks []rosterview.Missing, feeds batch.Span, away []batch.Span, excused int64, producers, sign int) {
	gone := min(feeds.To, excused)
	missing := union(t.appendMissing(make([]batch.Span, 0, 16), lacks), excused)
	for _, m := range missing {
		t.add(l, m, stepCount{missing: int32(producers)}, sign)
	}
	done := batch.Never
	for _, m := range union(append(missing, away...), batch.Forever) {
		t.add(l, batch.Span{From: max(done, feeds.From), To: min(m.From, gone)}, stepCount{complete: 1}, sign)
		done = m.To
	}
	t.add(l, batch.Span{From: max(done, feeds.From), To: gone}, stepCount{complete: 1}, sign)
}

// add counts somebody in, or with a sign of -1 out again, at the steps in a span. It keeps no edge that no step can lie beyond.
func (t *producerCount) add(l *timeline, span batch.Span, h stepCount, sign int) {
	if span.From >= min(span.To, t.until) || span.To < t.horizon {
		return
	} else if span.From < t.horizon {
		span.From = batch.Never
	}
	l.change(span.From, h, sign)
	if span.To < t.until {
		l.change(span.To, h, -sign)
	}
}

// appendMissing appends the steps that are inside what a producer lacks.
func (o *operand) appendMissing(steps []batch.Span, lacks []rosterview.Missing) []batch.Span {
	for _, l := range lacks {
		for i := range o.sources {
			first := len(steps)
			steps = l.AppendCounted(steps)
			for n := first; n < len(steps); n++ {
				steps[n] = o.sources[i].steps(steps[n])
			}
		}
	}
	return steps
}

// steps returns those at which the source reads up to a time in a span.
func (s *source) steps(span batch.Span) batch.Span {
	switch {
	case !s.pinned:
		return batch.Span{From: span.From + s.lag, To: span.To + s.lag}
	case span.From < -s.lag && -s.lag <= span.To:
		return batch.Span{From: batch.Never, To: batch.Forever}
	}
	return batch.Span{From: batch.Forever, To: batch.Forever}
}

// lastStep returns the last at which the operand reads nothing after a time.
func (o *operand) lastStep(t int64) int64 {
	last := batch.Forever
	for i := range o.sources {
		last = min(last, o.sources[i].steps(batch.Span{From: t, To: batch.Forever}).From)
	}
	return last
}

// reaches reports whether some step from the horizon on reads only up to a time, or less far.
func (t *producerCount) reaches(to int64) bool {
	return slices.ContainsFunc(t.sources, func(s source) bool { return s.pinned || to+s.lag >= t.horizon })
}
