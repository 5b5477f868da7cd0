package roster

import (
	"cmp"
	"math"
	"slices"

	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/promql/engine"
	"vouch/internal/storage/roster/absence"
	"vouch/internal/storage/roster/evidence"
	"vouch/internal/storage/roster/lane"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// A producer is named as soon as it is overdue, which does no harm if it was only late. A page does, so it waits
// until the silence can have no innocent cause. Nothing here changes a verdict or an answer to a client.

const (
	// silentAfter is how long after its turn a target must be silent to be taken for down. Prometheus would
	// say so at once, but here the samples may only be late, or a new pod may be about to start.
	silentAfter = 30_000
	maxOutages  = 64
)

// An excuse says until when a producer's silence may be innocent. A collector says what it has done, and has one only if it was turned away.
type excuse struct {
	until uint32 // in seconds
	fresh bool   // it has sent only one sample. Otherwise it may have been removed
}

// everExcused is the excuse of a producer of which only imported series are silent, or those of jobs that have finished.
var everExcused = excuse{until: math.MaxUint32, fresh: true}

// excuse returns the first to run out among the producer's silent targets, or among its series if it has no `up`.
// Each is judged by the sender that had it last.
func (p *Producer) excuse() excuse {
	var first lane.Silent
	onlyImported := p.Active() > 0
	for s := range p.lanes {
		if s.Sender.Kind != evidence.Import && s.Progress().Open > 0 {
			onlyImported = false
		}
	}
	for _, onlyUps := range []bool{true, false} { // A silent up settles it, without a pass over the others.
		if first.Target {
			break
		}
		first = lane.Silent{Until: batch.Forever}
		for s := range p.lanes {
			s.Silences(onlyUps, func(silent lane.Silent) {
				sooner := silent.Target == first.Target && silent.Until < first.Until
				if (sooner || silent.Target && !first.Target) && p.hadLast(s, silent.Column) {
					first = silent
				}
			})
		}
	}
	switch {
	case onlyImported, p.hasFinished():
		return everExcused
	case first.Until == 0 || first.Until == batch.Forever:
		return excuse{}
	}
	return excuse{until: uint32(max(1, (first.Until+999)/1000)), fresh: first.Fresh}
}

// hadLast reports whether no sender that still has a series has a newer sample of it than one.
func (p *Producer) hadLast(s *sender, column int32) bool {
	for other := range p.lanes {
		if other == s {
			continue
		}
		if theirs := other.Standing(column); theirs.Open && theirs.Last > s.Standing(column).Last {
			return false
		}
	}
	return true
}

func (e excuse) millis() int64 { return int64(e.until) * 1000 }

// A Silence is the times at which a target is taken to be down: one each interval, from one time up to another.
type Silence struct{ From, To, Interval int64 }

// Silence returns the scrapes that an absentee has surely missed, of those that it lacks.
func (r *Roster) Silence(p Absentee, m Missing) Silence {
	// One that is still sending its first backlog has missed nothing.
	due, s := r.arrived(p.ID), Silence{To: batch.Forever, Interval: p.interval}
	if m.Of == nil {
		due = max(due, m.From, absence.ShortOf(p.Through, p.interval))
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
		s.From = max(s.From, p.excuse.millis(), m.Of.From+lane.MaxInterval+lane.MarkersWithin)
	default:
		s.From = max(s.From, p.excuse.millis(), m.Of.From+lane.RemovalWait(s.Interval))
	}
	// A rule's selector must find the last zero until the next.
	s.Interval = min(max(cmp.Or(s.Interval, lane.FirstInterval), 1000), engine.Lookback.Milliseconds())
	r.mu.RLock()
	defer r.mu.RUnlock()
	s.From = r.clearOfOutages(s.From)
	return s
}

// clearOfOutages moves the start of a silence to when senders have had time to try again. So an outage of
// the shard makes no host down, and brings none back that was down before. The caller holds the lock.
func (r *Roster) clearOfOutages(from int64) int64 { return clearOf(r.shownOutages, from) }

func clearOf(outages []batch.Span, from int64) int64 {
	for _, outage := range outages {
		if outage.From < from {
			from = max(from, outage.To+silentAfter)
		}
	}
	return from
}

// mayBePause reports whether a gap may be only the time between two scrapes of a slow job, or of one that has slowed down.
func (c *Catalog) mayBePause(gap *Absence) bool {
	return gap.Untimed || gap.Interval == 0 || slices.ContainsFunc(c.absences, func(next *Absence) bool {
		if !next.Ahead || !gap.Ahead && !gap.Unproven || !lane.Similar(gap.To-gap.From, next.To-next.From) {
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
