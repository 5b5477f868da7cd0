package format7

import (
	"cmp"
	"slices"

	"vouch/internal/wire/batch"
)

const (
	// decided is returned in place of the time at which to look at a wait again.
	decided = batch.Never
	// timerGrain is the least time between two searches for the waits that have run out.
	timerGrain = 500
)

// A round decides the waits of one group.
type round struct {
	*Splice
	group      *group
	now, ahead int64
	shortest   int64 // of the waiting lanes' intervals, or 0
	out        []Decision

	queue   []queued
	seen    map[ending]bool
	swept   map[birth]bool
	windows map[windowKey]*window
	added   map[int32][]Sample   // by column: published, and not stored yet
	lacking map[birth][]int32    // see doubtful
	lacked  map[laneTurn][]int32 // see lackedBy

	searched  map[viewSearch][]laneTurn // see otherViews
	agreed    map[viewQuestion]bool     // see lacksView
	searchers uint64                    // the lanes of those, a bit each

	targets     map[int32]int32        // see targetOf
	competitors map[targetTurn][]int32 // see competing
}

type queued struct {
	wait
	column   int32
	forced   bool // it may wait no longer
	inferred bool // the round itself has brought it up
}

type ending struct {
	lane   Lane
	column int32
	t      int64
}

// Settle decides what can be decided by now, and appends the decisions to out. The caller must store the samples among them
// before it offers others. Every offered sample must be readable, and show in its lane's Standing. ahead is how far a sender's clock may be fast.
func (s *Splice) Settle(now, ahead int64, out []Decision) []Decision {
	if s.due <= now {
		s.hurryOverdue(now)
	}
	slices.SortFunc(s.urgent, func(a, b int32) int {
		return cmp.Or(cmp.Compare(s.columns[a].group.key, s.columns[b].group.key), cmp.Compare(a, b))
	})
	slices.SortStableFunc(s.births, func(a, b birth) int { return cmp.Compare(a.group.key, b.group.key) })
	for len(s.urgent)+len(s.births) > 0 {
		r := round{Splice: s, group: s.nextGroup(), now: now, ahead: ahead, out: out,
			seen: map[ending]bool{}, swept: map[birth]bool{}, windows: map[windowKey]*window{}, added: map[int32][]Sample{}, lacking: map[birth][]int32{},
			lacked: map[laneTurn][]int32{}}
		for ; len(s.urgent) > 0 && s.columns[s.urgent[0]].group == r.group; s.urgent = s.urgent[1:] {
			r.takeWaits(s.urgent[0])
		}
		for ; len(s.births) > 0 && s.births[0].group == r.group; s.births = s.births[1:] {
			r.sweep(s.births[0].lane, s.births[0].t)
		}
		r.run()
		out = r.out
	}
	s.urgent = nil
	s.births = nil
	return out
}

func (s *Splice) hurryOverdue(now int64) {
	next := batch.Forever
	for i := range s.columns {
		for _, w := range s.columns[i].waiting {
			if w.due <= now {
				s.hurry(int32(i))
			} else {
				next = min(next, w.due)
			}
		}
	}
	s.due = max(next, now+timerGrain)
}

func (s *Splice) nextGroup() *group {
	if len(s.urgent) == 0 {
		return s.births[0].group
	}
	g := s.columns[s.urgent[0]].group
	if len(s.births) > 0 && s.births[0].group.key < g.key {
		return s.births[0].group
	}
	return g
}

// takeWaits moves a column's waits into the queue.
func (r *round) takeWaits(i int32) {
	c := &r.columns[i]
	c.urgent = false
	for newer := 0; len(c.waiting) > 0; newer++ {
		place := len(c.waiting) - 1
		w := c.waiting[place]
		r.remove(c, place)
		r.shortest = shorter(r.shortest, r.source.Standing(w.lane, i).Interval)
		r.queue = append(r.queue, queued{wait: w, column: i, forced: newer >= mostWaits})
		if w.marker {
			r.seen[ending{w.lane, i, w.t}] = true
		}
	}
}

// run goes through the queue by time, and then through the endings that this has brought up.
func (r *round) run() {
	for len(r.queue) > 0 {
		queue := r.queue
		r.queue = nil
		slices.SortFunc(queue, func(a, b queued) int { return cmp.Or(compareWaits(a.wait, b.wait), cmp.Compare(a.column, b.column)) })
		for _, q := range queue {
			q.due = r.decide(q)
			if q.due == decided {
				continue
			}
			q.due = max(q.due, r.now+timerGrain)
			q.holds = q.holds && q.due <= q.t+holdingInterval
			r.insert(q.column, q.wait)
		}
	}
}

func (r *round) decide(q queued) (due int64) {
	scrapes := r.source.Sender(q.lane).Scrapes && (!r.source.Standing(q.lane, q.column).Stray || r.isOfFirstScrape(q))
	if q.marker && !r.source.Standing(q.lane, q.column).Stray {
		return r.decideMarker(q)
	}
	if scrapes && r.isAhead(q.wait, q.column) { // This spares the reads.
		if due := r.leaderDue(q.wait, q.column, r.group.interval()); r.mayWait(q, due) {
			return due
		}
	}
	sample, sent := sampleAt(r.stored(q.column, r.name(q.lane), around(q.t, 1)), q.t)
	switch {
	case q.marker && !(sent && sample.IsMarker()):
		return r.decideMarker(q)
	case !sent: // It has been deleted.
		return decided
	case scrapes:
		return r.decideScraped(q, sample)
	}
	return r.decidePushed(q, sample)
}

// mayWait reports whether there is time left to wait until due.
func (r *round) mayWait(q queued, due int64) bool { return r.now < due && !q.forced }

// publish adds a sample to a published series. next is the time of the one that follows it there, or a time up to which none does.
func (r *round) publish(q queued, sample Sample, next int64) {
	c := &r.columns[q.column]
	if q.t > c.last {
		next = batch.Forever
	}
	r.claim(q.lane, q.column, q.t, next)
	interval := r.source.Standing(q.lane, q.column).Interval
	if !q.marker {
		r.noteTurn(r.group, q.lane, q.t, interval)
		// A lane that is merely the first to see a new series takes nothing over.
		if q.t > c.last && c.last != batch.Never {
			r.takeLead(r.group, q.lane, q.t)
		}
	}
	c.extend(q.lane, q.t, q.marker, interval)
	if q.marker {
		c.beginBreak(q.t, next)
	}
	r.overlay(q.column, sample)
	r.forgetViewsOf(q.lane)
	r.out = append(r.out, Decision{Column: q.column, Lane: q.lane, Sample: sample})
}
