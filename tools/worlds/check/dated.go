package check

import (
	"slices"

	"vouch/tools/worlds/world"
)

// datedAnswers checks a target that dates its series. No sample says which turn or sender it is from, so each series is judged by itself.
// A clean answer has the newest measurement up to its time that some one sender has read. If a sender has every scrape, that is about all of them.
func (o *oracle) datedAnswers() {
	for _, a := range slices.Concat(o.History, o.Live) {
		if a.Metric == world.Up {
			o.answer(a)
			continue
		}
		for index := 0; index < o.Wide && a.Caveat == ""; index++ {
			series := world.Series{Metric: a.Metric, Index: index}
			shown := valueIn(a.Samples, series)
			isNewestOf := func(sender int) bool { return o.newestValue(sender, series, a.At) == shown }
			switch {
			case shown == world.Marker:
				o.fail(Absent, "asked at %d: no %v at %d", a.Now, series, a.At)
			case !o.someSender(func(sender int) bool { return o.isWell(sender, a.At) && isNewestOf(sender) }) && o.isLongMeasured(series, shown, a.At):
				o.fail(Outdated, "asked at %d: %v at %d is %d", a.Now, series, a.At, shown)
			}
		}
	}
}

func (o *oracle) newestValue(sender int, series world.Series, at int) int {
	for _, s := range slices.Backward(o.stored[sender][series]) {
		if s.T <= at {
			return s.V
		}
	}
	return world.Marker
}

// isWell reports whether a sender has had a good scrape in the last interval and a half.
func (o *oracle) isWell(sender, at int) bool {
	last, _ := lastTurn(o.turns[sender], at, world.Act.Succeeds)
	return at <= last.T+o.longest*3/2
}

// isLongMeasured reports whether a value is older than the last that the target had an interval and a half before a time. A change of hands may skip a newer one.
func (o *oracle) isLongMeasured(series world.Series, value, at int) bool {
	return value < valueIn(o.Page(0, world.Turn{T: at - o.longest*3/2, Act: world.OK}), series)
}

// stepBetween returns the time from one sample's scrape to the next one's. A dated sample is older than its scrape, so that is from the
// first scrape that has the one to the first that has the other.
func (o *oracle) stepBetween(before, after world.Sample) int {
	if !o.IsDated(after.Series) {
		return after.T - before.T
	}
	firstRead := func(s world.Sample) int {
		first := o.End()
		for sender, turns := range o.turns {
			if n := slices.IndexFunc(turns, func(turn world.Turn) bool { return slices.Contains(o.Page(sender, turn), s) }); n >= 0 {
				first = min(first, turns[n].T)
			}
		}
		return first
	}
	return max(after.T-before.T, firstRead(after)-firstRead(before))
}
