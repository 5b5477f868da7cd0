package format7

import (
	"cmp"
	"maps"
	"slices"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/lane"
	"vouch/internal/wire/batch"
)

// That some lane has a series is not yet to say that answers show it. Its samples may be waiting, or be kept out because they
// would fake a reset or double a count. So the verdict has a second half, which needs to know none of those reasons: at each time
// the published series is one sender's, and it is whole only if that sender's lane covers the time.
//
//	a          ●───●───●   ·   ·   ·   ·      silent after 20
//	b            ●───●───○───○───●───●        its 24 and 34 were kept out
//	published  a───a───a         b───b
//	named                  └─────┘

// unbounded ends a gap that lasts until something is published.
const unbounded = absence.Unbounded

// unshown returns the times after the producer's shownUntil for which some lane has a series, the published series does not show
// that, and no absence among named says so.
func (p *producer) unshown(claims []claim, named []*absence.Absence) []*absence.Absence {
	var found absence.Builder
	gaps := map[int32]spans{}
	plain := make([]*lane.Lane, len(p.splice.columns))
	for i := range int32(len(p.splice.columns)) {
		plain[i] = p.plainlyShownBy(i, claims)
		if plain[i] != nil {
			continue
		}
		claims[0].nameChangesOfSpelling(&found, i, p.ShownUntil)
		if holes := p.unshownOf(i, claims, named); holes != nil {
			gaps[i] = slices.Clone(holes)
		}
	}
	mayDiffer := func(columns []int32) bool {
		return slices.ContainsFunc(columns, func(i int32) bool { return plain[i] == nil || plain[i] != plain[columns[0]] })
	}
	comparisons := p.splice.Comparisons(mayDiffer, missedByAny(claims), p.ShownUntil-lane.MaxInterval)
	p.compareViews(comparisons, claims, func(i int32, times spans) {
		for _, span := range times {
			if span.To > p.ShownUntil {
				gaps[i] = gaps[i].With(batch.Span{From: span.From, To: min(span.To, unbounded)})
			}
		}
	})
	for _, i := range slices.Sorted(maps.Keys(gaps)) {
		for _, gap := range unnamed(gaps[i], i, named) {
			found.Add(absence.Extent{Cause: absence.Gap, Span: gap}, i)
		}
	}
	return found.Done()
}

// plainlyShownBy is a quick test for the usual series, which one lane has had whole and published all along. It returns nil for any other.
// It matters while a pair's first scrapes come in pieces, since each piece with a new series costs a verdict.
func (p *producer) plainlyShownBy(column int32, claims []claim) *lane.Lane {
	number, since, sentFrom := p.splice.LastRun(column)
	for n := range claims {
		c := &claims[n]
		if c.number != number {
			continue
		}
		life := c.Life(column)
		lacks := func(a *absence.Absence) bool {
			return a.Cause != absence.Delayed && a.To >= since && a.Series.Has(column)
		}
		whole := life.To == batch.Forever && c.away[column] == nil && !slices.ContainsFunc(c.absences, lacks)
		if whole && max(since-1, life.From) <= max(sentFrom-1, p.ShownUntil) {
			return c.Lane
		}
	}
	return nil
}

func missedByAny(claims []claim) (missed absence.Set) {
	for _, c := range claims {
		for _, a := range c.absences {
			if a.Cause != absence.Delayed {
				missed = missed.Union(a.Series)
			}
		}
	}
	return missed
}

func (p *producer) unshownOf(column int32, claims []claim, named []*absence.Absence) (gaps spans) {
	var holes spans
	var interval, slack int64
	for _, c := range claims {
		for _, life := range c.lives(column) {
			if life.To > p.ShownUntil {
				holes = holes.With(life)
				own := p.splice.source.Standing(c.number, column)
				interval, slack = max(interval, own.Interval), max(slack, own.Count.Slack())
			}
		}
	}
	if holes == nil {
		return nil
	}
	var shown []batch.Span
	owners := p.splice.Owners(column)
	for name, owned := range owners.During(batch.Span{From: max(holes[0].From, p.First(column)-1), To: batch.Forever}) {
		more := shownBy(name, owned, column, claims)
		shown = append(shown, more...)
		if len(more) > 0 && more[0].From <= p.ShownUntil { // What lies before that is settled.
			shown = append(shown, batch.Span{From: batch.Never, To: more[0].From})
			break
		}
	}
	holes = claims[0].unlessRespelled(column, holes.WithoutAll(shown).WithoutAll(provenGone(column, claims)))
	interval = cmp.Or(interval, p.Interval, lane.FirstInterval)
	for _, hole := range holes {
		grace := interval + absence.Jitter(interval) + slack // Two healthy senders see a series begin or end up to that far apart.
		if owner := claimOf(owners.At(hole.From+1), claims); owner != nil && hole.From >= p.First(column) {
			grace = owner.stepInto(hole, column, interval)
		} else if slices.ContainsFunc(named, func(a *absence.Absence) bool { return a.Cause != absence.Delayed && a.Lacks(column, hole.To+1) }) {
			grace = 0 // It has not ended.
		}
		if hole.To == batch.Forever {
			hole = batch.Span{From: hole.From + max(grace, slack), To: unbounded}
		}
		if hole.To-hole.From > grace && hole.To > p.ShownUntil {
			gaps = append(gaps, hole)
		}
	}
	return gaps
}

// stepInto is for a hole that begins where a lane's cover of a series ends. It returns how much longer the widest step to another sender's times
// may take: that one's last sample can have been just too near to be published, and its next comes within the longest interval.
func (c claim) stepInto(hole batch.Span, column int32, longest int64) int64 {
	own := c.Standing(column).Interval
	widest := longest + cmp.Or(own, longest)/2
	if hole.To != batch.Forever { // The sample that has closed it may have jittered.
		widest += longest / 20
	}
	if c.marksAt(column, hole.From+1) { // Its cover has gone right up to its turn.
		return widest - own
	}
	return widest - absence.ShortOf(0, own)
}

// marksAt reports whether a lane has ended a series by a stale marker at a time.
func (c claim) marksAt(column int32, t int64) bool {
	standing := c.Standing(column)
	return standing.Marker && standing.Last == t || slices.ContainsFunc(c.away[column], func(away batch.Span) bool { return away.From+1 == t })
}

// unnamed returns what some absences leave of a series' gaps.
func unnamed(gaps spans, column int32, named []*absence.Absence) spans {
	for _, a := range named {
		if gaps != nil && a.Cause != absence.Delayed && a.Series.Has(column) {
			gaps = gaps.Without(a.Span)
		}
	}
	return gaps
}

// provenGone returns the times for which one lane's successful scrapes lacked a series, and no other lane covers it.
func provenGone(column int32, claims []claim) (gone []batch.Span) {
	for _, c := range claims {
		for _, away := range c.away[column] {
			if !c.EndedBy(column, away.From+1) {
				continue
			}
			rest := spans{away}
			for _, other := range claims {
				rest = rest.WithoutAll(other.cover(column))
			}
			gone = append(gone, rest...)
		}
	}
	return gone
}

// shownBy returns the steps for which the published series is whole, in a time for which it is one sender's, or a stale marker.
func shownBy(sender string, owned batch.Span, column int32, claims []claim) spans {
	owner := claimOf(sender, claims)
	if sender == "" {
		return nil
	} else if owner == nil || owner.IsStray(column) { // Its lane has been released, or promises nothing.
		return spans{owned}
	}
	half := owner.Standing(column).Interval / 2
	return slices.DeleteFunc(owner.cover(column).Within(owned), func(part batch.Span) bool {
		// If it came back just before another took over, its sample was too near to that one's to be published.
		return part.From > owned.From && part.From >= owned.To-half
	})
}

func claimOf(sender string, claims []claim) *claim {
	if n := slices.IndexFunc(claims, func(c claim) bool { return c.Name == sender }); n >= 0 {
		return &claims[n]
	}
	return nil
}
