package lane

import (
	"vouch/internal/roster/absence"
	"vouch/internal/wire/batch"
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
			l.endings = append(l.endings, Ending{Column: i, T: max(l.Clock, s.last+1)})
		}
	}
	l.derive()
	l.record()
	if !left && l.state == Absent {
		l.Retire(l.Clock)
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
