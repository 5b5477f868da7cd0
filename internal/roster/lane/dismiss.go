package lane

import (
	"vouch/internal/roster/absence"
	"vouch/internal/roster/scrapes"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// Dismiss ends some series now, on an administrator's word, and asks for their stale markers if marked is set.
// What they have missed so far stays missing. A silent lane that is left with nothing is retired.
func (l *Lane) Dismiss(series absence.Set, marked bool) {
	left := false
	for i, s := range l.all {
		if s.status == ended || !series.Has(i) {
			left = left || s.status != ended
			continue
		}
		l.end(i, l.Clock)
		if marked && !s.has(stale) {
			l.markDismissed(i, max(l.Clock, s.last+1))
		}
	}
	l.derive()
	l.record()
	if !left && l.state == Absent {
		l.Retire(l.Clock)
	}
}

// markDismissed asks for a stale marker. Beside other senders each lane takes that for its own, so that all agree on the time, and none seems to have fallen silent.
func (l *Lane) markDismissed(i int32, at int64) {
	l.endings = append(l.endings, Ending{Column: i, T: at})
	s := l.at(i)
	if mayHaveBreak := s.last != batch.Never && !s.has(isUp|stamped); mayHaveBreak && l.Shared && l.GoesBy(format.DropsEndAllSenders) {
		l.scrapes.Stop(i, scrapes.Break{Follows: s.last, At: at, Next: batch.Forever, Proven: true})
		s.last, s.flags = at, s.flags|stale
	}
}

// CameBack is when the lane last became live.
func (l *Lane) CameBack() int64 { return l.revived }

// Withdraw ends a series that has been enrolled, unless it has had a sample.
func (l *Lane) Withdraw(column int32) {
	if l.peek(column).last == batch.Never {
		l.setStatus(l.at(column), ended)
	}
}
