package roster

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/promql/engine"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// A producer is named as soon as it is overdue, which does no harm if it was only late. A page does, so it waits
// until the silence can have no innocent cause. Nothing here changes a verdict or an answer to a client.

const (
	// silentAfter is how long after its turn a target must be silent to be taken for down. Prometheus would
	// say so at once, but here the samples may only be late, or a new pod may be about to start.
	silentAfter = 30_000
	// markersWithin is how long a sender may take to deliver stale markers that it has written.
	markersWithin = 10_000
	maxOutages    = 64
)

// An excuse says until when a producer's silence may be innocent. A collector says what it has done, and has one only if it was turned away.
type excuse struct {
	until uint32 // in seconds
	fresh bool   // it has sent only one sample. Otherwise it may have been removed
}

func (e excuse) millis() int64 { return int64(e.until) * 1000 }

// removalWait is how long after a scrape was due a target that has been removed looks dead. Prometheus
// writes its stale markers 1.1 intervals after that.
func removalWait(interval int64) int64 { return interval + interval/10 + markersWithin }

// excuse returns the first to run out among the producer's silent targets, or among its series if it has no `up`.
func (p *Producer) excuse() (first excuse) {
	silentTarget := func(s series) bool {
		return s.has(isUp) && !s.imported() && (s.status == overdue || s.status < overdue && p.state != Live)
	}
	silent := silentTarget
	if !slices.ContainsFunc(p.series, silentTarget) {
		silent = func(s series) bool { return s.status < overdue && !s.imported() }
	}
	if !slices.ContainsFunc(p.series, func(s series) bool { return s.status != ended && !s.imported() }) && p.active > 0 {
		return everExcused
	}
	for i := range p.series {
		s := &p.series[i]
		if !silent(*s) {
			continue
		}
		interval := max(s.usual(0), min(s.interval(), maxInterval))
		until := s.last + s.delay.millis() + interval + removalWait(interval)
		switch {
		case p.collectorOf(s) != nil:
			return excuse{}
		case interval == 0:
			until = s.last + s.lastDelay.millis() + maxInterval + p.times.Overdue.Milliseconds()
		case s.stream != 0: // OTLP has no markers to wait for.
			until = s.last + s.delay.millis() + interval
		}
		if seconds := uint32(max(1, (until+999)/1000)); first.until == 0 || seconds < first.until {
			first = excuse{until: seconds, fresh: interval == 0}
		}
	}
	return first
}

// TurnedAway holds hashes of the producers that a server is refusing, though it takes everybody else's batches. They are
// declared absent like any other, but they are not down. The rest of the array is zero.
type TurnedAway [16]uint64

// noteTurnedAway excuses no producer that fell silent by itself, so that it takes back no page.
func (r *Roster) noteTurnedAway(list TurnedAway) {
	if list == (TurnedAway{}) {
		return
	}
	for _, p := range r.producers {
		if (p.state == Live || r.clock < p.excusedUntil) && slices.Contains(list[:], xxhash.Sum64String(p.ID)) {
			p.excusedUntil = r.clock + silentAfter
			r.touch(p)
		}
	}
}

// A Silence is the times at which a target is taken to be down: one each interval, from one time up to another.
type Silence struct{ From, To, Interval int64 }

// Silence returns the scrapes that an absentee has surely missed, of those that it lacks.
func (r *Roster) Silence(p Absentee, m Missing) Silence {
	// One that is still sending its first backlog has missed nothing.
	due, s := r.arrived(p.ID), Silence{To: batch.Forever, Interval: p.interval}
	if m.Of == nil {
		due = max(due, m.From, shortOf(p.Through, p.interval))
	} else {
		due, s.To, s.Interval = max(due, m.Of.From), m.Of.To, m.Of.Interval
	}
	s.From = due + silentAfter
	switch {
	case s.To != batch.Forever && p.mayBePause(m.Of):
		s.From = batch.Forever
	case s.To != batch.Forever || p.excuse.until == 0:
	case m.Of == nil:
		s.From = max(s.From, p.excuse.millis())
	case m.Of.Untimed:
		s.From = max(s.From, p.excuse.millis(), m.Of.From+maxInterval+markersWithin)
	default:
		s.From = max(s.From, p.excuse.millis(), m.Of.From+removalWait(s.Interval))
	}
	// A rule's selector must find the last zero until the next.
	s.Interval = min(max(cmp.Or(s.Interval, firstInterval), 1000), engine.Lookback.Milliseconds())
	r.mu.RLock()
	defer r.mu.RUnlock()
	s.From = r.clearOfOutages(s.From)
	return s
}

// clearOfOutages moves the start of a silence to when senders have had time to try again. So an outage of
// the shard makes no host down, and brings none back that was down before. The caller holds the lock.
func (r *Roster) clearOfOutages(from int64) int64 {
	for _, outage := range r.shownOutages {
		if outage.From < from {
			from = max(from, outage.To+silentAfter)
		}
	}
	return from
}

// mayBePause reports whether a gap may be only the time between two scrapes of a slow job, or of one that has slowed down.
func (c *Catalog) mayBePause(gap *Absence) bool {
	return gap.Untimed || gap.Interval == 0 || slices.ContainsFunc(c.absences, func(next *Absence) bool {
		if !next.Ahead || !gap.Ahead && !gap.Unproven || !similar(gap.To-gap.From, next.To-next.From) {
			return false
		}
		for i := range gap.Series.All {
			if next.Series.Has(i) {
				return true
			}
		}
		return false
	})
}

// arrived returns when a producer first caught up or, if it has yet to, when it was last heard from.
func (r *Roster) arrived(id string) int64 {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if p := r.byID[id]; p != nil && p.Index < len(r.published) {
		return r.published[p.Index].arrived
	}
	return batch.Never
}

// noteOutage records that the shard has taken no samples from a time until now.
func (r *Roster) noteOutage(from int64) {
	earlier := r.outages
	if last := len(earlier) - 1; last >= 0 && earlier[last].To >= from {
		from, earlier = min(from, earlier[last].From), earlier[:last]
	}
	r.outages = append(slices.Clone(earlier[max(0, len(earlier)-maxOutages+1):]), batch.Span{From: from, To: r.clock})
}

func putOutages(e *encoding.Encbuf, all []batch.Span) {
	e.PutUvarint(len(all))
	for _, outage := range all {
		e.PutVarint64(outage.From)
		e.PutVarint64(outage.To - outage.From)
	}
}

func readOutages(d *codec.Decoder) (all []batch.Span) {
	for range d.UpTo(maxOutages) {
		from := d.Varint64()
		all = append(all, batch.Span{From: from, To: from + d.Varint64()})
	}
	return all
}
