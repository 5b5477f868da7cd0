package ration

import "time"

// A backlog makes readers dear, and they keep it slow. Once so many are refused that most dashboards fail anyway, the fewest
// fail if it is soon over. See journal/decisions/queries/rations-and-idle-cores.md.

const (
	// A dashboard has many panels, so most fail once one query in failingShare does. That is not told from fewer than leastAsked.
	failingShare, leastAsked = 5, 50
	countEvery               = time.Second
)

// NoteQuery follows each of people's.
func (r *Rations) NoteQuery(wasOverloaded bool) {
	if r == nil {
		return
	}
	r.asked.Add(1)
	if wasOverloaded {
		r.refused.Add(1)
	}
}

// Sprint says that a short backlog, which shrinks, has just had to wait for cores. If many of people's queries are being refused, their share halves.
func (r *Rations) Sprint() {
	if !r.areManyRefused() {
		return
	}
	r.mu.Lock()
	r.sprintsUntil = time.Now().Add(doubleEvery)
	r.mu.Unlock()
	r.halve(People)
}

func (r *Rations) areManyRefused() bool {
	if r == nil {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	if now.Sub(r.counted) >= countEvery && r.asked.Load() >= leastAsked {
		r.counted, r.failsMany = now, failingShare*r.refused.Swap(0) >= r.asked.Swap(0)
	}
	return r.failsMany && now.Sub(r.counted) < 2*doubleEvery
}
