package lane

import (
	"vouch/internal/promql/engine"
	"vouch/internal/roster/absence"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// backWithin is how long a sender's queues may take after a restore until each has been heard.
const backWithin = 60_000

// endIfMarkerWasLost is for a pushed series that is late. If the rest of its member is back after a restore, it has most likely ended
// since the backup, so it is no longer waited for, and counts against no group. That is a guess, since its queue may have stalled.
// So it gets no stale marker: its last value is shown for the rest of its lookback, and it stays named for as long as any overdue one.
func (v *review) endIfMarkerWasLost(i int32) bool {
	s := v.at(i)
	silentSince := s.heardAt()
	if v.GoesBy(format.RepeatsAfterRestores) { // A repeat or a backlog of the lost time does not show that it has outlived that.
		silentSince = min(silentSince, s.last)
	}
	if silentSince >= v.Restored || v.collector() != nil || s.has(isUp|stale) || s.imported() || !s.timed() {
		return false
	}
	back := max(v.Restored, v.listening(), s.heardAt()) + s.interval()
	if !v.proves || v.carriedOn()[source{v.memberOf(i), v.speaksFor(i), v.job(i), true}] <= back+backWithin || v.judged.Fails(i, s.last) {
		return false
	}
	lost := v.missingOf(i, absence.Gap, v.Restored)
	v.noted.Add(lost, i)
	doubt := lookbackAfter(batch.Span{From: v.Restored, To: back})
	if s.last+engine.Lookback.Milliseconds() > v.Restored { // Its last value is still shown, and no alert may rest on that.
		doubt.Reason = absence.Guessed
	}
	v.noted.Add(doubt, i)
	v.setStatus(s, ended)
	return true
}

// withoutExtras leaves out those of one series' samples that come out of order, and between the turns that a restore has lost.
// They were sent beside the lost ones, and so make none of them good.
func (l *Lane) withoutExtras(gap absence.Extent, late []Sample) (onTurns []Sample) {
	i := late[0].Series
	if gap.Reason != absence.Lost || gap.Interval == 0 || !l.at(i).remoteWritten() || l.countOf(i) != nil {
		return late
	}
	slack := jitter(gap.Interval)
	turn := gap.From + slack
	for _, s := range late {
		if s.Doubtful && !s.IsMarker() && (max(s.T-turn, turn-s.T)+slack)%gap.Interval > 2*slack {
			continue
		}
		onTurns, turn = append(onTurns, s), s.T
	}
	return onTurns
}

// lookbackAfter names a series for some time, and for as long after it as a sample would be read. That counts against no group.
func lookbackAfter(span batch.Span) absence.Extent {
	span.To += endAfter
	return absence.Extent{Cause: absence.Gap, Span: span, Untimed: true}
}
