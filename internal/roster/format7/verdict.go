package format7

import (
	"slices"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/evidence"
	"vouch/internal/roster/lane"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

// uncovered returns what the other lanes leave of some of one lane's absences.
func (own claim) uncovered(absences []*absence.Absence) (all []*absence.Absence) {
	others := slices.DeleteFunc(slices.Clone(own.all), func(other claim) bool { return other.Lane == own.Lane })
	for _, a := range absences {
		if a.Cause == absence.Delayed {
			all = append(all, a)
			continue
		}
		var rest absence.Builder
		for i := range a.Series.All {
			for _, part := range uncoveredParts(a.Extent, i, own, others) {
				rest.Add(part, i)
			}
		}
		all = append(all, rest.Done()...)
		if a.Unlisted != nil {
			all = append(all, &absence.Absence{Extent: a.Extent, Unlisted: a.Unlisted})
		}
	}
	return all
}

// uncoveredParts returns what the other lanes leave of one lane's absence, for one series.
func uncoveredParts(e absence.Extent, column int32, own claim, others []claim) (parts []absence.Extent) {
	whole := e.Span
	if own.Sender.Kind == evidence.Import && e.Cause == absence.Overdue {
		whole.To = max(e.To, liveFrom(column, others))
	}
	queued := e.Cause == absence.Overdue && own.State() == lane.Live && own.Sender.Kind != evidence.Collector
	rest := spans{whole}
	goesOn := batch.Never // the end of the series' last life
	for _, other := range others {
		if other.IsTooSeldomFor(own.Lane, column) {
			continue
		}
		cover := other.cover(column)
		if e.Cause == absence.Failing && cover != nil {
			cover = other.shownAfter(e.From+1, column, cover)
		}
		if untaken := other.Untaken(column); queued && untaken.From < untaken.To {
			cover = cover.Without(untaken)
		}
		if covered := cover.Within(whole); covered != nil {
			rest = rest.WithoutAll(covered)
		}
		if len(cover) > 0 {
			goesOn = max(goesOn, cover[len(cover)-1].To)
		}
		for _, away := range other.away[column] { // Another's successful scrape ends a series for a sender that is silent.
			if e.Cause != absence.Failing && e.From < away.From && e.Overlaps(away) && other.EndedBy(column, away.From+1) {
				unheard := own.Unheard(column, away.From+1, own.HeardThrough())
				unheard.To = min(unheard.To, away.To)
				for _, unheard.Span = range rest.Within(unheard.Span) {
					parts = append(parts, unheard)
				}
				rest = rest.Without(away)
			}
		}
	}
	for _, span := range own.unlessRespelled(column, rest) {
		part := e
		part.Span = span
		seam := part.Span != e.Span && isSeam(part, own.Times)
		if seam && !own.outlasts(others, column, span) && !own.mayHaveSpooled(others, column, part) {
			continue
		}
		if part.Cause == absence.Overdue && part.To < goesOn { // The series has not ended there, so later steps' windows lack that time too.
			part.Cause = absence.Gap
			part.OnlyImported = false
		}
		parts = append(parts, part)
	}
	return parts
}

// liveFrom returns when a series' first live sample came, or batch.Never. History that just stops has not ended if the series is
// live later: the rest of it has yet to be imported.
func liveFrom(column int32, others []claim) int64 {
	first := batch.Never
	for _, other := range others {
		if life := other.Life(column); life.From < life.To && (first == batch.Never || life.From < first) {
			first = life.From
		}
	}
	return first
}

// shownAfter returns a lane's cover, or, if a stale marker was published at a time, the parts of it in which the lane is published.
func (c claim) shownAfter(marker int64, column int32, cover spans) spans {
	owners := c.splice.Owners(column)
	wasThere := cover[0].From < marker && c.Sender.Kind != evidence.Import // A lane that is alone publishes its markers itself.
	if owners.At(marker) != "" && wasThere {
		return cover
	}
	if owners.At(marker) == "" && c.Standing(column).Last < marker { // Nothing of the lane's follows the marker.
		return cover.Without(batch.Span{From: marker - 1, To: batch.Forever})
	}
	for name, owned := range owners.During(batch.Span{From: marker - 1, To: batch.Forever}) {
		if name != c.Name {
			cover = cover.Without(owned)
		}
	}
	return cover
}

// isSeam reports whether what is left of an absence is only the step from one sender's times to another's. As within a lane, it takes
// an interval and a half to miss a sample, or the first wait after a series' first. A failure leaves a marker, which shows however short it is.
func isSeam(part absence.Extent, t rosterview.Times) bool {
	length := part.To - part.From
	switch {
	case part.Cause == absence.Failing:
		return false
	case part.Untimed && part.Interval == 0:
		return length <= t.FirstWait()
	}
	return length < part.Interval/2+absence.Jitter(part.Interval)
}

// outlasts reports whether a span lies between another lane's stale marker and the series' end for this one. That is a step to no sample.
func (c claim) outlasts(others []claim, column int32, span batch.Span) bool {
	marked := slices.ContainsFunc(others, func(other claim) bool { return other.marksAt(column, span.From+1) })
	return marked && c.lives(column).Within(batch.Span{From: span.To, To: span.To + 1}) == nil
}

// mayHaveSpooled reports whether a collector that fell silent after a series' first scrape may have had more of it in a part of
// that silence. A pusher may only be slow, but a collector would have gone on sealing. Only another's interval can rule it out.
func (c claim) mayHaveSpooled(others []claim, column int32, part absence.Extent) bool {
	if c.Sender.Kind != evidence.Collector || part.Cause != absence.Overdue || !part.Untimed {
		return false
	}
	return !slices.ContainsFunc(others, func(other claim) bool { return part.To-part.From <= other.Standing(column).Interval*3/2 })
}
