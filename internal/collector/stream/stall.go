package stream

import "time"

const (
	// stallAfter is how late a stream must wake to take it that the whole process stood still.
	stallAfter = time.Second
	// stallGrace lets the scrape that fell due meanwhile come in.
	stallGrace = time.Second
)

// A stall keeps a collector that has just woken from a freeze from sealing the time that it missed
// before it has scraped again. Were it to stop once more, it would be absent, yet count as complete
// far beyond the newest sample that its certificate shows.
type stall struct {
	woke, due time.Time // the stream's last turn, and the latest for its next
	floor     int64     // no seal passes this before until
	until     time.Time
}

// limit lowers the limit on seals if need be. It is called at each turn of the stream.
func (s *stall) limit(now time.Time, limit int64) int64 {
	if !s.due.IsZero() && now.Sub(s.due) > stallAfter {
		if !s.woke.Before(s.until) {
			s.floor = s.woke.UnixMilli()
		}
		s.until = now.Add(stallGrace)
	}
	s.woke = now
	if now.Before(s.until) {
		return min(limit, s.floor)
	}
	return limit
}

// sleep returns how long the stream may wait, of the time that it would like to.
func (s *stall) sleep(d time.Duration) time.Duration {
	if s.woke.Before(s.until) {
		d = min(d, s.until.Sub(s.woke))
	}
	s.due = s.woke.Add(d)
	return d
}
