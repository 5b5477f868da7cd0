package scrapes

import (
	"slices"
	"sort"

	"vouch/internal/wire/batch"
)

// exactRuns is how many of a timeline's newest runs are never merged.
const exactRuns = 8

// These bound one run.
const maxGaps, maxSpan = 1 << 22, 1 << 40

// A timeline is a set of times, each with a value. It is kept as runs, in order, so a healthy target's is one run.
type timeline[V ~int32] []run[V]

// A run is evenly spaced times that have one value.
type run[V ~int32] struct {
	first, last int64
	gaps        int32 // one less than its times
	value       V
	slack       uint16 // 0 unless it is loose: then how far from evenly spaced its times may be
}

func (r run[V]) step() int64 { return (r.last - r.first) / int64(max(r.gaps, 1)) }

func (r run[V]) loose() bool { return r.slack > 0 }

// tolerance is the slack that it would have if it were loose.
func (r run[V]) tolerance() int64 { return min(r.step()/16, 400) }

func (r run[V]) time(n int64) int64 { return r.first + n*(r.last-r.first)/int64(max(r.gaps, 1)) }

// index counts the run's gaps up to a time, which must not be before its first.
func (r run[V]) index(t int64) int64 {
	if t >= r.last {
		return int64(r.gaps)
	}
	return ((t-r.first+1)*int64(r.gaps) - 1) / (r.last - r.first)
}

// floor returns the run's last time that is not after one.
func (r run[V]) floor(t int64) int64 { return r.time(r.index(t)) }

// search returns the place of the first run that is not wholly before a time.
func (l timeline[V]) search(t int64) int {
	return sort.Search(len(l), func(i int) bool { return l[i].last >= t })
}

func (l timeline[V]) last() int64 {
	if len(l) == 0 {
		return batch.Never
	}
	return l[len(l)-1].last
}

// at returns the value of a time, if the timeline has that, or one that may stand for it.
func (l timeline[V]) at(t int64) (_ V, found bool) {
	i := l.search(t)
	for _, r := range l[max(i-1, 0):min(i+1, len(l))] {
		if slack := int64(r.slack); t+slack >= r.first && r.floor(t+slack) >= t-slack {
			return r.value, true
		}
	}
	return 0, false
}

// has is stricter than at: it is false inside a loose run.
func (l timeline[V]) has(t int64) bool {
	i := l.search(t)
	switch {
	case i == len(l) || t < l[i].first:
		return false
	case l[i].loose():
		return t == l[i].first || t == l[i].last
	}
	return l[i].floor(t) == t
}

// before returns the last time before one, or batch.Never.
func (l timeline[V]) before(t int64) int64 {
	switch i := l.search(t); {
	case i < len(l) && l[i].first < t:
		return l[i].floor(t - 1)
	case i > 0:
		return l[i-1].last
	}
	return batch.Never
}

// after returns the first time after one, or batch.Forever.
func (l timeline[V]) after(t int64) int64 {
	switch i := l.search(t + 1); {
	case i == len(l):
		return batch.Forever
	case l[i].first > t:
		return l[i].first
	default:
		return l[i].time(l[i].index(t) + 1)
	}
}

// nearest returns the one of its times that is closest to any time.
func (l timeline[V]) nearest(t int64) int64 {
	before := l.before(t + 1)
	after := l.after(t)
	if t-before <= after-t {
		return before
	}
	return after
}

// stepBefore returns the shorter of the two gaps that lead up to one of its times, or batch.Forever if that is its first.
func (l timeline[V]) stepBefore(t int64) int64 {
	step := batch.Forever
	for range 2 {
		earlier := l.before(t)
		if earlier == batch.Never {
			break
		}
		step = min(step, t-earlier)
		t = earlier
	}
	return step
}

// shortestStep returns the shortest gap in or before the runs that have begun by a time, or batch.Forever.
func (l timeline[V]) shortestStep(by int64) int64 {
	step := batch.Forever
	for i := 0; i < len(l) && l[i].first <= by; i++ {
		if i > 0 {
			step = min(step, l[i].first-l[i-1].last)
		}
		if l[i].gaps > 0 {
			step = min(step, l[i].step())
		}
	}
	return step
}

// add reports whether the time is new. One that is not keeps its value.
func (l *timeline[V]) add(t int64, v V) bool {
	one := run[V]{first: t, last: t, value: v}
	if n := len(*l); n > 0 && t > l.last() && (*l)[n-1].absorb(one) {
		return true
	}
	i := l.search(t)
	if had, found := l.at(t); l.has(t) || found && had == v {
		return false
	}
	if i < len(*l) && (*l)[i].first < t {
		earlier, later := (*l)[i].split(t)
		(*l)[i] = earlier
		i++
		*l = slices.Insert(*l, i, later)
	}
	*l = slices.Insert(*l, i, one)
	if i > 0 && l.join(i-1) {
		i--
	}
	l.join(i)
	return true
}

// join makes one of a run and the next, if that loses nothing.
func (l *timeline[V]) join(i int) bool {
	if i+1 >= len(*l) || !(*l)[i].absorb((*l)[i+1]) {
		return false
	}
	*l = slices.Delete(*l, i+1, i+2)
	return true
}

func (r *run[V]) absorb(next run[V]) bool {
	gap := next.first - r.last
	if r.value != next.value || r.isFull(next) || !r.keeps(gap) || !next.keeps(gap) {
		return false
	}
	r.last = next.last
	r.gaps += 1 + next.gaps
	return true
}

// isFull keeps the arithmetic on a run's times from overflowing.
func (r run[V]) isFull(next run[V]) bool {
	return r.gaps+next.gaps >= maxGaps || next.last-r.first > maxSpan
}

func (r run[V]) keeps(step int64) bool {
	return !r.loose() && (r.first == r.last || r.step() == step)
}

// split divides a run around a time that lies inside it.
func (r run[V]) split(t int64) (earlier, later run[V]) {
	earlier, later = r, r
	n := r.index(t)
	earlier.last = r.time(n)
	earlier.gaps = int32(n)
	later.first = r.time(n + 1)
	later.gaps -= int32(n + 1)
	return earlier, later
}

// remove drops the times in a span.
func (l *timeline[V]) remove(span batch.Span) {
	var rest timeline[V]
	for _, r := range *l {
		before, after := r, r
		if r.first <= span.From && span.From < r.last {
			before, _ = r.split(span.From)
		}
		if r.first <= span.To && span.To < r.last {
			_, after = r.split(span.To)
		}
		if r.first <= span.From {
			rest = append(rest, before)
		}
		if r.last > span.To {
			rest = append(rest, after)
		}
	}
	*l = rest
}

// loosen merges the older runs that differ only by jitter.
func (l *timeline[V]) loosen() {
	older := len(*l) - exactRuns
	if older < 2 {
		return
	}
	step := batch.Forever // Runs at a longer one than the newest have may lack every other time.
	for _, r := range (*l)[older:] {
		step = min(step, l.stepBefore(r.last))
	}
	kept := (*l)[:1]
	for _, r := range (*l)[1:older] {
		if last := &kept[len(kept)-1]; last.step() < step*3/2 && last.resembles(r) {
			last.last = r.last
			last.gaps += 1 + r.gaps
			last.slack = uint16(max(last.tolerance(), 1))
		} else {
			kept = append(kept, r)
		}
	}
	*l = append(kept, (*l)[older:]...)
}

// resembles reports whether the next run goes on at about this one's step, with no time missing.
func (r run[V]) resembles(next run[V]) bool {
	about := func(gap int64) bool { return max(gap-r.step(), r.step()-gap) <= r.tolerance() }
	if r.value != next.value || r.first == r.last || r.isFull(next) || !about(next.first-r.last) {
		return false
	}
	return next.first == next.last || about(next.step())
}

// blur replaces all but so many of the newest runs by one that has a value throughout.
func (l *timeline[V]) blur(kept int, v V) {
	if n := len(*l) - kept; n > 1 {
		all := run[V]{first: (*l)[0].first, last: (*l)[n-1].last, gaps: 1, value: v, slack: 1}
		*l = append(timeline[V]{all}, (*l)[n:]...)
	}
}

// since returns from when on the timeline has had the value of one of its runs.
func (l timeline[V]) since(i int) int64 {
	for i > 0 && l[i-1].value == l[i].value {
		i--
	}
	return l[i].first
}

// until returns when the timeline next has another value than that of one of its runs, or batch.Forever.
func (l timeline[V]) until(i int) int64 {
	for _, r := range l[i:] {
		if r.value != l[i].value {
			return r.first
		}
	}
	return batch.Forever
}

// lastWith returns the last time before one that has a value, or batch.Never.
func (l timeline[V]) lastWith(v V, before int64) int64 {
	for i := min(l.search(before), len(l)-1); i >= 0; i-- {
		if l[i].value == v && l[i].first < before {
			return l[i].floor(before - 1)
		}
	}
	return batch.Never
}

// hasMissedTurn reports whether a further time was due by one.
func (l timeline[V]) hasMissedTurn(by int64) bool {
	last := l.before(by + 1)
	step := l.stepBefore(last)
	return by-last >= step-jitter(step)
}

// carriesOnThrough reports whether the turn that follows a time was not due by then, or came on time.
func (l timeline[V]) carriesOnThrough(t int64) bool {
	last := l.before(t + 1)
	step := l.stepBefore(last)
	return !l.hasMissedTurn(t) || l.after(t) <= last+step+jitter(step)
}

// hasLost reports whether a time is on the timeline's schedule, which has nothing near it.
func (l timeline[V]) hasLost(t int64) bool {
	last := l.before(t + 1)
	step := l.stepBefore(last)
	onSchedule := (t-last+jitter(step))%step <= 2*jitter(step)
	return onSchedule && l.hasMissedTurn(t) && l.after(t)-t > step/2 || l.hasLostByEarlierRun(t)
}

// hasLostByEarlierRun is hasLost for a sender that keeps crashing. Its last steps are holes, or follow a thaw, and show no schedule.
func (l timeline[V]) hasLostByEarlierRun(t int64) bool {
	const lately = 5 * 60_000
	for i := min(l.search(t), len(l)-1); i >= 0 && l[i].last > t-lately; i-- {
		if r := l[i]; r.gaps > 1 && r.last < t {
			onSchedule := (t-r.last+r.tolerance())%r.step() <= 2*r.tolerance()
			isInHole := t-l.before(t) > r.tolerance() && l.after(t)-t > r.step()/2 && l.after(t)-l.before(t) > r.step()+jitter(r.step())
			if onSchedule && isInHole {
				return true
			}
		}
	}
	return false
}
