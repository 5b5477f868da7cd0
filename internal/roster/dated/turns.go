package dated

import "vouch/internal/roster/absence"

// Turns are the times of a target's scrapes, past and to come.
type Turns struct {
	Last     int64 // the newest whose up has come
	Interval int64
	Delay    int64 // from a turn to its up's arrival, as a rule
}

// MayHave reports whether a time may be that of a scrape. The newest is known to the millisecond.
func (u Turns) MayHave(at int64) bool {
	return at == u.Last || u.MayPart(at, u.Last)
}

// MayPart reports whether some whole intervals may lie between two times. Interval is measured, and its error would add up over many,
// so the whole seconds that it probably stands for are tried too.
func (u Turns) MayPart(a, b int64) bool {
	const within = 50
	apart := distance(a, b)
	fits := func(interval int64) bool { return apart > interval/2 && (apart+within)%interval <= 2*within }
	stated := max((u.Interval+500)/1000, 1) * 1000
	return fits(u.Interval) || distance(stated, u.Interval) <= u.jitter() && fits(stated)
}

// floor is the last turn that is not after a time.
func (u Turns) floor(at int64) int64 {
	return at - ((at-u.Last)%u.Interval+u.Interval)%u.Interval
}

// ceiling is the first turn that is not before a time.
func (u Turns) ceiling(at int64) int64 { return u.floor(at-1) + u.Interval }

// latest is the newest turn whose samples can have arrived by a time. The sender's clock may be a little ahead.
func (u Turns) latest(clock int64) int64 {
	return u.floor(clock + u.jitter() - max(0, u.Delay-u.Interval*3/4))
}

// current is the turn that a sample is of, if it has come without delay. An up that has been held up seems
// to be from a late sender. But no sample is scraped before it is dated, or after it has come.
func (u Turns) current(sample, clock int64) int64 {
	earliest := min(u.ceiling(sample-clockSlack+1), u.floor(clock+u.jitter()))
	return max(u.latest(clock), u.Last, earliest)
}

// between counts the intervals from one turn to another.
func (u Turns) between(from, to int64) int64 { return (to - from + u.Interval/2) / u.Interval }

func (u Turns) jitter() int64 { return absence.Jitter(u.Interval) }

func distance(a, b int64) int64 { return max(a-b, b-a) }
