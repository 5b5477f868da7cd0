package lane

import "vouch/internal/wire/format"

// shareDelay is for a lane that is not waited for, and may just have shown a usual delay. A series that began before that
// is as late as the others. By itself it would be overdue, and with no interval that counts against no group.
func (l *Lane) shareDelay() {
	if !l.GoesBy(format.SharedDelays) {
		return
	}
	var longest centis
	var untimed []int32
	for s := range l.inBulk {
		if s.timed() {
			longest = max(longest, s.delay)
		} else if s.status <= overdue && s.has(unsealed) {
			untimed = append(untimed, s.column)
		}
	}
	for _, i := range untimed {
		if s := l.peek(i); s.delay < longest {
			l.at(i).delay = max(s.delay, min(centisOf(s.heardAt()-s.last), longest))
		}
	}
}
