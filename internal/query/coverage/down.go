package coverage

import (
	"slices"

	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

// A producer counts against its groups for 15 minutes, so that a fleet is shown without its dead hosts. A group that has nobody
// else would then be empty, and an autoscaler reads that as zero. So a producer that is down still withholds a group in which none is complete.

// downFor returns the times at which something is still missing, but no longer counts against coverage.
func downFor(a *rosterview.Absentee, m rosterview.Missing) (_ batch.Span, some bool) {
	hasEnded := a.State == rosterview.Retired || m.Of != nil && m.Of.Cause == rosterview.Overdue && !m.Of.Open()
	isDownBeforeDue := m.Of == nil && m.From > m.To // Its interval is longer than the time until it is down.
	neverCounted := m.From >= m.To && !isDownBeforeDue
	down := batch.Span{From: max(m.From, m.To), To: batch.Forever}
	if m.Of != nil {
		down.To = m.Of.To
	}
	return down, !hasEnded && !neverCounted && down.From < down.To
}

// An outage is some steps at which a producer is down, and gives some groups nothing.
type outage struct {
	groups *class
	steps  []batch.Span
	over   bool // its series have gone on since
}

// outagesOf returns those of an absentee from the horizon on. They matter only once it is down, which in most incidents is never.
func (t *producerCount) outagesOf(a *rosterview.Absentee) (all []outage) {
	if !t.isExact() {
		return nil
	}
	for _, m := range a.Missing {
		down, some := downFor(a, m)
		if !some || !t.reaches(down.To) || !t.knowsGroups(m.Of) {
			continue
		}
		groups := t.find(t.partOf(a.Base(), m))
		if m.Of != nil && !a.LacksAll(m.Of) {
			groups = t.classWith(t.starved(a, m, besideOnceDown(a, m))...)
		}
		steps := t.appendMissing(nil, []rosterview.Missing{{Span: down}})
		all = append(all, outage{groups, steps, m.Of != nil && !m.Of.Open()})
	}
	return all
}

// besideOnceDown returns the series that a producer still sends when some others cease to count against coverage.
func besideOnceDown(a *rosterview.Absentee, m rosterview.Missing) *rosterview.Absence {
	then := &rosterview.Absence{Extent: m.Of.Extent, Series: m.Of.Series}
	then.From = m.To - m.Of.Interval
	return a.Beside(then)
}

// knowsGroups is false if a limit has refused series that stand for more results than their own. Those must not be withheld for good.
func (o *operand) knowsGroups(a *rosterview.Absence) bool {
	if !a.HasUnlisted() || a.Cause != rosterview.Limited {
		return true
	}
	return !slices.ContainsFunc(o.sources, func(s source) bool {
		_, exact := s.refusedGroups(a, o.merges)
		return !exact || !s.plain()
	})
}

// enterOutages counts an absentee as down in the groups in which nobody has taken its place.
func (t *producerCount) enterOutages(a *rosterview.Absentee, outages []outage, replaced Replacement, sign int) {
	for _, o := range outages {
		o.groups.countIn().down += sign // Whoever has been replaced is counted here too, since groups are doubted before they are paired.
		left := o.groups
		if replaced.By != nil {
			left = t.classWith(slices.DeleteFunc(slices.Clone(left.groups), func(g *group) bool { return !t.isLeftUnfed(g, a, replaced.By) })...).countIn()
		}
		for _, steps := range o.steps {
			t.add(&left.timeline, steps, stepCount{down: 1}, sign)
		}
	}
}

// isLeftUnfed reports whether a group is of something that an absentee had, and that its successor should have and does not.
func (t *producerCount) isLeftUnfed(g *group, a *rosterview.Absentee, successor *rosterview.Catalog) bool {
	return !g.own && !g.pattern.rulesOut(a.Catalog, successor) && !t.footprintOf(successor).own.has(g) && g.pattern.setsApart(a.Catalog, successor)
}

// appendPastOutages appends the steps at which a producer that has come back since was down, and so not complete in a group.
func appendPastOutages(steps []batch.Span, outages []outage, g *group) []batch.Span {
	for _, o := range outages {
		if o.over && o.groups.has(g) {
			steps = append(steps, o.steps...)
		}
	}
	return steps
}
