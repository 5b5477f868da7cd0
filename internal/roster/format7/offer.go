package format7

import (
	"cmp"
	"slices"

	"vouch/internal/wire/batch"
)

const (
	// A waiting sample holds the seal, so that a failover revises no answer. That makes every answer older by up to half
	// an interval, so it is done only for intervals up to holdingInterval, and for samples that arrive within holdingDelay.
	holdingInterval, holdingDelay = 40_000, 20_000
	// mostWaits bounds a column's waits. Beyond that, the oldest are decided at once.
	mostWaits = 32
)

// A wait is a lane's sample that is not decided yet. Its value is in the lane's hidden series.
type wait struct {
	t       int64
	arrived int64 // in the log's time
	due     int64 // when to look at it again, unless news of its column comes first
	short   int32 // by how much the seal is held before t, where the published series has missed a turn
	lane    Lane
	marker  bool // it is an ending, whether or not the lane has sent a marker for it
	holds   bool // the seal
}

func (w wait) held() int64 { return w.t - int64(w.short) }

// A birth is a published value of a series that was not in answers just before.
type birth struct {
	group *group
	lane  Lane
	t     int64
}

// Offer takes a sample that its lane has not sent before, and must come before the lane's Standing shows it. If it
// reports true, the caller adds the sample to the published series, and otherwise to its sender's hidden one.
func (s *Splice) Offer(lane Lane, i int32, t int64, marker bool, now int64) (straight bool) {
	c := s.column(i)
	own := c.join(lane)
	s.meet(lane, c)
	interval := s.source.Standing(lane, i).Interval
	gap := t - own.last
	own.extend(t, marker, interval)
	_, open := s.open[i]
	claimed := marker && s.source.Sender(lane).Claimed
	lateEnding := marker && c.last-apart < t && t < c.last // Only Settle can find out how long its break is.
	if claimed || lateEnding || (open || !s.continues(lane, c, t, marker)) && !s.claimAlone(own, i, t) {
		s.await(i, wait{t: t, arrived: now, lane: lane, marker: marker}, interval)
		if hasty := 0 < gap && widestGap(gap) < interval; hasty && !marker {
			// Its lane's next sample will show whether the interval has been lowered, so that there is room for this one.
			s.insert(i, wait{t: t, arrived: now, due: now + gap + turnWait, lane: lane})
		}
		return false
	}
	if c.last == batch.Never {
		s.claim(lane, i, t, batch.Forever)
	}
	if !marker {
		s.noteTurn(c.group, lane, t, interval)
		if t > c.last && (c.ended || c.last == batch.Never) {
			s.noteBirth(birth{c.group, lane, t})
		}
	}
	c.extend(lane, t, marker, interval)
	if endsHistory := marker && t < c.last && gap > 0; endsHistory {
		c.beginBreak(t, c.firstOfOthers(lane))
	}
	if len(c.waiting) > 0 {
		s.dropCovered(i, interval)
	}
	return true
}

// continues reports whether a sample just carries on a series that its lane leads.
func (s *Splice) continues(lane Lane, c *column, t int64, marker bool) bool {
	owned := c.owner == lane || c.last == batch.Never
	if t <= c.last || !owned || (marker || c.ended) && len(c.tracks) > 1 { // Another lane's marker may have made a hole.
		return false
	}
	for _, w := range c.group.writers {
		if s.areRivals(lane, w.lane) && t < w.last+leastGap(cmp.Or(c.group.interval(), guessedInterval)) {
			return false
		}
	}
	return s.leaderOver(c.group, lane) == nil
}

// claimAlone gives a lane the time of a sample that is long before anything of another lane, as history that is imported.
func (s *Splice) claimAlone(own *track, i int32, t int64) bool {
	c := &s.columns[i]
	others := min(c.firstOfOthers(own.lane), s.rivalTurns(c.group, own.lane).From)
	if t > others-apart {
		return false
	}
	if t < own.claimed {
		own.claimed = t
		s.claim(own.lane, i, t, others)
	}
	return true
}

// firstOfOthers is the time of the oldest sample that is not one lane's, or batch.Forever.
func (c *column) firstOfOthers(lane Lane) int64 {
	first := c.former
	for _, other := range c.tracks {
		if other.lane != lane {
			first = min(first, other.first)
		}
	}
	return first
}

// interval is the shortest that a writer has shown, or 0.
func (g *group) interval() (interval int64) {
	for _, w := range g.writers {
		interval = shorter(interval, w.interval)
	}
	return interval
}

func (s *Splice) noteBirth(b birth) {
	if n := len(s.births); s.hasRivals(b.lane) && (n == 0 || s.births[n-1] != b) {
		s.births = append(s.births, b)
	}
}

// End says that a lane has not had a series since t, though it may have sent no marker. If no other lane has it, a marker is published.
func (s *Splice) End(lane Lane, i int32, t, now int64) {
	if own := s.columns[i].track(lane); own != nil {
		own.closed = max(own.closed, t)
		s.await(i, wait{t: t, arrived: now, lane: lane, marker: true}, 0)
	}
}

// await begins a wait, unless the published series plainly has that scrape. interval is that of the waiting lane.
func (s *Splice) await(i int32, w wait, interval int64) {
	c := &s.columns[i]
	if !w.marker && s.areRivals(w.lane, c.owner) {
		owners := s.source.Standing(c.owner, i).Interval
		if c.covers(w.t, interval, owners) {
			return
		}
		interval = shorter(interval, owners)
	}
	if !w.marker {
		interval = cmp.Or(interval, c.group.interval())
		brief := interval != 0 && interval <= holdingInterval || !s.source.Sender(w.lane).Scrapes
		// From the published series' next turn on, a leader that was on time would hold the seal anyway.
		w.holds = (brief || c.isTurn(w.t, interval)) && w.arrived <= w.t+holdingDelay
		missed := c.last
		if !c.ended {
			missed += interval
		}
		if w.t-interval < missed && missed < w.t {
			w.short = int32(w.t - missed)
		}
		w.due = s.leaderDue(w, i, interval)
		w.holds = w.holds && s.Unsealed(i) > w.t // Else its series is named anyway.
	} else {
		w.holds = s.source.Sender(w.lane).Claimed || w.arrived <= w.t+holdingDelay && s.endsForAllReplicas(w.lane, i)
	}
	s.insert(i, w)
	if w.due <= w.arrived || len(c.waiting) > 1 {
		s.hurry(i)
	}
}

// covers reports whether the owner's newest values leave no room for another lane's at t, given the intervals of both.
func (c *column) covers(t, own, owners int64) bool {
	interval := shorter(own, owners)
	return isSure(interval, own) && !c.ended && c.since <= t && t < c.last+leastGap(interval) && int64(c.widest) <= widestGap(interval)
}

// dropCovered ends the waits whose scrapes a column's owner has just supplied. interval is the owner's.
func (s *Splice) dropCovered(i int32, interval int64) {
	c := &s.columns[i]
	for len(c.waiting) > 0 {
		w := c.waiting[0]
		if w.marker || !s.areRivals(w.lane, c.owner) || !c.covers(w.t, s.source.Standing(w.lane, i).Interval, interval) {
			s.hurry(i)
			return
		}
		s.remove(c, 0)
	}
}

func (s *Splice) insert(i int32, w wait) {
	c := &s.columns[i]
	place, found := slices.BinarySearchFunc(c.waiting, w, compareWaits)
	if found {
		return
	}
	c.waiting = slices.Insert(c.waiting, place, w)
	if w.holds {
		s.holds[w.held()]++
	}
	if w.due > w.arrived {
		s.due = min(s.due, w.due)
	}
}

func (s *Splice) remove(c *column, place int) {
	if w := c.waiting[place]; w.holds {
		s.holds[w.held()]--
		if s.holds[w.held()] == 0 {
			delete(s.holds, w.held())
		}
	}
	c.waiting = slices.Delete(c.waiting, place, place+1)
	if len(c.waiting) == 0 && cap(c.waiting) > 2 {
		c.waiting = nil
	}
}

// compareWaits orders by time. At one time values come first, so that no marker takes their place.
func compareWaits(a, b wait) int {
	return cmp.Or(cmp.Compare(a.t, b.t), cmp.Compare(bit(a.marker), bit(b.marker)), cmp.Compare(a.lane, b.lane))
}

// hurry has the next Settle look at a column's waits.
func (s *Splice) hurry(i int32) {
	if c := &s.columns[i]; !c.urgent {
		c.urgent = true
		s.urgent = append(s.urgent, i)
	}
}

// Due is the log time from which Settle may have something to do.
func (s *Splice) Due() int64 {
	if len(s.urgent)+len(s.births) > 0 {
		return batch.Never
	}
	return s.due
}

// Hold is the time beyond which the producer must not be sealed, as a sample after it may yet be published.
func (s *Splice) Hold() int64 {
	hold := batch.Forever
	for t := range s.holds {
		hold = min(hold, t-1)
	}
	return hold
}
