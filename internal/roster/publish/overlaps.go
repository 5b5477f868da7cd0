package publish

import (
	"cmp"

	"vouch/internal/roster/absence"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// A target may gather its metrics side by side. A slow scrape can then read one counter before a rival does, and another after.
// So an untyped series that falls between two lanes may fake a reset, though the rest of the scrape is in order. Most are gauges, and
// must not cost the whole scrape. The lower lane's next reading tells: by then a counter has caught up. Until then, the fall is named.

// falls reports whether a value is below the published one before it, or above the one after.
func (series candidate) falls() bool { return series.fallsInto() || series.fallsOutOf() }

func (series candidate) fallsInto() bool {
	return series.before.isValue() && isFall(series.before, series.sample)
}

func (series candidate) fallsOutOf() bool {
	return series.after.isValue() && isFall(series.sample, series.after)
}

// admitsFalls reports whether a turn may be published though some of its untyped series fall, and then doubts those falls.
func (r *round) admitsFalls(c turn, columns []int32, interval int64) bool {
	var unexplained []candidate
	for series := range r.candidates(c, columns, interval) {
		if series.fits(c.lane, series.sample, interval) {
			continue
		} else if falls, rises := series.steps(interval); falls == 0 && rises >= leastRises && !r.goesBy(format.DoubtsCostOneSeries) {
			return false
		}
		series.reader = &reader{Splice: r.Splice, column: series.column}
		unexplained = append(unexplained, series)
	}
	for _, series := range unexplained {
		if series.fallsInto() {
			r.doubtFall(c.lane, series.column, c.t)
		}
		if series.fallsOutOf() {
			r.doubtFall(r.term(r.placeOf(series.after.T)).lane, series.column, series.after.T)
		}
	}
	return true
}

// doubtFall takes the lane and the time of the lower reading.
func (s *Splice) doubtFall(lane Lane, i int32, t int64) {
	if lane == nobody {
		s.source.Name(i, around(t, 0), s.doubtedReason())
		return
	}
	s.doubted = append(s.doubted, push{t: t, arrived: s.now(), column: i, lane: lane})
	s.changed = true
}

// settleFall reports whether the doubt is over. It names the fall for good unless the series has stayed below its former value.
func (s *Splice) settleFall(fall push) (over bool) {
	if s.standingOf(fall.lane, fall.column).Last <= fall.t && s.now() <= fall.arrived+apart {
		return false
	}
	near := around(fall.t, apart)
	higher, _ := neighbours(valuesOf(s.source.Read(fall.column, "", near)), fall.t)
	_, next := neighbours(s.Sent(fall.lane, fall.column, batch.Span{From: fall.t, To: near.To}), fall.t)
	if staysBelow := next.isValue() && isFall(higher, next); higher.isValue() && !staysBelow {
		s.source.Name(fall.column, around(fall.t, 0), s.doubtedReason())
	}
	return true
}

// nameFalls names those that are still in doubt, and the values that are left out meanwhile.
func (v *Verdict) nameFalls(found *absence.Builder) {
	for _, fall := range v.doubted {
		if fall.ends {
			continue
		}
		t, gap := v.targetOf(fall.column), absence.Extent{Cause: absence.Gap, Span: around(fall.t, 0), Reason: v.doubtedReason()}
		if fall.fills {
			gap.Span.To, gap.Reason = fall.t+widestGap(cmp.Or(t.intervalOf(fall.lane), guessedInterval)), absence.Plain
		}
		found.Add(gap, fall.column)
		t.muted = true // Its next scrape settles that, though no lane has news.
	}
}

func (s *Splice) doubtedReason() absence.Reason {
	if s.goesBy(format.DoubtsCostOneSeries) {
		return absence.Unordered
	}
	return absence.Plain
}
