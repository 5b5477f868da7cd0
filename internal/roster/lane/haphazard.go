package lane

import "vouch/internal/roster/evidence"

// IsTooSeldomFor reports whether the sender pushes a series at no steady interval, and more seldom than another sender has it.
// Its gaps are then pauses, so it makes good nothing that the other lacks.
func (l *Lane) IsTooSeldomFor(other *Lane, column int32) bool {
	if l.Sender.Kind != evidence.Anonymous || !l.Has(column) || !other.Has(column) {
		return false
	}
	s := l.at(column)
	return !s.has(regular) && s.scrapeInterval() > other.at(column).usual(FirstInterval)*3/2
}
