package format7

import (
	"cmp"
	"slices"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/lane"
	"vouch/internal/wire/batch"
)

// Senders disagree while one has relabelled a target, or has ended a series, and another has not. Package publish then tries to show
// one sender's view. It cannot always, since it decides before it has heard from all, and takes no sample back. So the outcome is
// checked here, from the markers that were really published. At each time, for each metric of a target:
//
//  1. some one sender has all the series that answers show;
//  2. a sender's series is out of answers only while they show, in its place, one that the sender lacks,
//     or while that sender is merely the first to have seen it.
//
// Any other time is named, whatever led to it. With x' for x under new labels, and s for a marker:
//
//	a          x───x───x───x───x              a          x───x───s
//	b            x───x'──x'──x'               b            x───x'──s
//	published  x───x───x───x───x              published  x───x───s
//	                 x'────s                  named              └─┘
//	named            └─────┘
//
// A series that stays out of answers for over an interval is named by unshown.go, even if another is in its place.

// A view is one lane's part in a Comparison.
type view struct {
	*claim
	starts []int64 // the times after which it has begun or resumed one of the series, in order
	has    []spans // for each of the columns
	lacks  spans   // when answers show a series that it does not have
	shares spans   // when they show one that it has

	standIns []spans // for each of the columns, the first interval of each time that it lacks
}

// A comparison holds the published series of one metric and target against their senders' views.
type comparison struct {
	*producer
	compared []int32
	shown    []spans // for each of those, when answers have it
	ends     []int64 // of all those spans, in order
	views    []view
	disputed spans // see timesDisputed
	first    int64 // the oldest published sample
	skew     int64 // how far apart two healthy senders may see a change
}

// compareViews calls name with the times for which a series makes answers no one sender's view.
func (p *producer) compareViews(all []Comparison, claims []claim, name func(column int32, times spans)) {
	if all == nil {
		return
	}
	disputed := p.timesDisputed(claims)
	for _, of := range all {
		c := comparison{producer: p, compared: of.Columns, disputed: disputed, first: batch.Forever}
		c.run(of.Lanes, claims, name)
	}
}

func (c *comparison) run(lanes []Lane, claims []claim, name func(int32, spans)) {
	for n := range claims {
		if slices.Contains(lanes, claims[n].number) {
			c.views = append(c.views, view{claim: &claims[n]})
			interval := c.intervalOf(&claims[n])
			c.skew = max(c.skew, interval+absence.Jitter(interval))
		}
	}
	for _, i := range c.compared {
		c.first = min(c.first, c.First(i))
		shown := c.timesShown(i)
		c.shown = append(c.shown, shown)
		for _, part := range shown {
			c.ends = append(c.ends, part.To)
		}
	}
	slices.Sort(c.ends)
	for n := range c.views {
		c.fill(&c.views[n])
	}
	c.nameSurplus(name)
	for n := range c.views {
		c.nameHidden(&c.views[n], name)
	}
}

// timesShown returns the steps for which answers have a series. One that has ended without a marker stays in them for
// as long as queries look back, as it does in its own Prometheus, and that time is left out.
func (c *comparison) timesShown(column int32) spans {
	whole := batch.Span{From: batch.Forever, To: batch.Never}
	for _, v := range c.views {
		if life := v.Life(column); life.From < life.To {
			whole.From = min(whole.From, life.From)
			whole.To = max(whole.To, life.To)
		}
		if v.hasLetGo(column) {
			whole.To = batch.Forever
		}
	}
	whole.From = max(whole.From, c.First(column)-1)
	if whole.From >= min(whole.To, unbounded) {
		return nil
	}
	return spans{whole}.WithoutAll(c.splice.Breaks(column))
}

// hasLetGo reports whether a series has ended for a lane, or is failing, and has not merely lapsed.
func (c claim) hasLetGo(column int32) bool {
	return c.Standing(column).Marker || c.splice.WasEnded(c.number, column)
}

func (c *comparison) fill(v *view) {
	for n, i := range c.compared {
		has := v.lives(i)
		if last := len(has) - 1; last >= 0 && !v.hasLetGo(i) {
			has[last].To = batch.Forever
		}
		for _, a := range v.absences {
			if a.Cause != absence.Delayed && a.Series.Has(i) && (a.Cause == absence.Failing || c.startsNear(v, a.From)) {
				has = has.Without(a.Span)
			}
		}
		lacks := c.shown[n].WithoutAll(has)
		if lacks != nil && !v.Has(i) {
			lacks = lacks.Without(c.unscraped(v, i))
		}
		v.has = append(v.has, has)
		v.lacks = v.lacks.WithAll(lacks)
		v.shares = v.shares.WithAll(c.shown[n].WithoutAll(lacks))
		var standIns spans
		for _, lack := range lacks {
			standIns = append(standIns, batch.Span{From: lack.From, To: min(lack.To, lack.From+c.skew)})
		}
		v.standIns = append(v.standIns, standIns)
	}
}

// unscraped returns the time for which a lane has long been silent on a series' target, and so has no view of that.
func (c *comparison) unscraped(v *view, column int32) batch.Span {
	up := c.splice.source.Target(column)
	if !v.Has(up) || v.hasLetGo(up) {
		return batch.Span{}
	}
	cover := v.cover(up)
	if cover == nil || cover[len(cover)-1].To == batch.Forever {
		return batch.Span{}
	}
	return batch.Span{From: cover[len(cover)-1].To + LongSilence, To: batch.Forever}
}

// startsNear reports whether a lane has begun a series at about the time at which it fell silent on another. A lost sample
// is no disagreement. But new labels look like this until the old ones' markers come, which is late or never.
func (c *comparison) startsNear(v *view, t int64) bool {
	if v.starts == nil {
		v.starts = []int64{batch.Forever}
		for _, i := range c.compared {
			for _, part := range v.cover(i) {
				v.starts = append(v.starts, part.From)
			}
		}
		slices.Sort(v.starts)
	}
	interval := c.intervalOf(v.claim)
	lastSample := t - absence.ShortOf(0, interval)
	next, _ := slices.BinarySearch(v.starts, lastSample)
	return v.starts[next] <= t+interval
}

func (c *comparison) intervalOf(v *claim) int64 {
	return cmp.Or(v.Progress().Interval, c.Interval, lane.FirstInterval)
}

// nameSurplus is for the times at which every lane lacks something that is shown. It names what the oldest
// of those that have a part in the answer lacks, so a selector that picks just that lane's series stays clean.
func (c *comparison) nameSurplus(name func(int32, spans)) {
	mixed := c.views[0].lacks
	for _, v := range c.views[1:] {
		mixed = withinAll(mixed, v.lacks)
	}
	for _, v := range c.views {
		own := withinAll(mixed, v.shares)
		if own == nil {
			continue
		}
		mixed = mixed.WithoutAll(own)
		for n, i := range c.compared {
			name(i, withinAll(own, c.shown[n]).WithoutAll(v.has[n]))
		}
	}
}

// nameHidden is for the times at which a lane has a series that answers lack. Two healthy senders never scrape at one
// moment, so a series that begins or ends is in one's view a little sooner. That is let pass if they agree on the target.
// If they do not, the other view must have as many series in its place.
func (c *comparison) nameHidden(v *view, name func(int32, spans)) {
	hidden := make([]spans, len(c.compared))
	for n := range c.compared {
		hidden[n] = c.timesHidden(v, n)
	}
	all := slices.Concat(hidden...)
	if len(all) == 0 {
		return
	}
	standIns := c.standInsFor(v, slices.IndexFunc(hidden, func(times spans) bool { return len(times) > 0 }))
	disputed := withinAll(c.disputed, outnumber(all, standIns))
	replaced := spans{}.WithAll(standIns)
	for n, i := range c.compared {
		for _, part := range hidden[n].Without(c.opening()) {
			name(i, disputed.Within(part))
			name(i, spans{part}.Without(c.headStart(v, n, part)).WithoutAll(replaced))
		}
	}
}

// timesHidden returns those for which a lane has a series, and answers do not. A short one counts even if the lane has missed
// a sample then, since the verdict may take that for the step from one sender's times to another's.
func (c *comparison) timesHidden(v *view, place int) (hidden spans) {
	column := c.compared[place]
	owed := v.lives(column)
	for _, a := range v.absences {
		if a.Cause == absence.Gap && a.Series.Has(column) { // It may lie between the last sample and the proof of the end.
			owed = owed.With(a.Span)
		}
	}
	for _, part := range v.unlessRespelled(column, owed.WithoutAll(c.shown[place])) {
		if part.To <= part.From+c.skew {
			hidden = append(hidden, part)
		} else {
			hidden = append(hidden, v.cover(column).Within(part)...)
		}
	}
	return hidden
}

// standInsFor leaves out the series that answers have long had beside a hidden one. They are another target's, and not in its place.
func (c *comparison) standInsFor(v *view, hidden int) (standIns []batch.Span) {
	isLong := func(both batch.Span) bool { return both.To-both.From > 3*c.skew }
	for n, times := range v.standIns {
		if times != nil && !slices.ContainsFunc(withinAll(c.shown[n], c.shown[hidden]), isLong) {
			standIns = append(standIns, times...)
		}
	}
	return standIns
}

// timesDisputed returns those at which some lane has a target whose up is not in answers.
func (p *producer) timesDisputed(claims []claim) (disputed spans) {
	for i := range int32(len(p.splice.columns)) {
		for _, c := range claims {
			if c.IsUp(i) {
				shown := spans{{From: p.First(i) - 1, To: batch.Forever}}.WithoutAll(p.splice.Breaks(i))
				disputed = disputed.WithAll(c.cover(i).WithoutAll(shown))
			}
		}
	}
	return disputed
}

// opening is the time just before a new target's first published scrape. Another sender's scrape in it is the same one.
func (c *comparison) opening() batch.Span {
	return batch.Span{From: c.first - c.skew/2 - 1, To: c.first - 1}
}

// headStart returns the part of a hidden time in which a lane may only have been the first to see a series begin.
func (c *comparison) headStart(v *view, place int, hidden batch.Span) batch.Span {
	from := hidden.From
	follows := hidden.To == batch.Forever || slices.ContainsFunc(c.shown[place], func(shown batch.Span) bool { return shown.From == hidden.To })
	begins := slices.ContainsFunc(v.lives(c.compared[place]), func(life batch.Span) bool { return life.From == from })
	failedThen := func(a *absence.Absence) bool {
		return a.Cause == absence.Failing && a.From < from && from <= a.To
	}
	wasFailing := slices.ContainsFunc(c.views, func(other view) bool { return slices.ContainsFunc(other.absences, failedThen) })
	if !begins || !follows || wasFailing {
		return batch.Span{}
	}
	lead := batch.Span{From: from, To: from + c.skew}
	if next, _ := slices.BinarySearch(c.ends, from); next < len(c.ends) { // From then on, answers are no longer of an earlier scrape.
		lead.To = min(lead.To, c.ends[next])
	}
	return lead
}
