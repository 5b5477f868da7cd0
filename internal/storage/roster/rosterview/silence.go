package rosterview

import (
	"cmp"
	"math"
	"slices"

	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/promql/engine"
	"vouch/internal/storage/roster/absence"
	"vouch/internal/storage/roster/lane"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

const (
	// SilentAfter is how long after its turn a target must be silent to be taken for down. Prometheus would
	// say so at once, but here the samples may only be late, or a new pod may be about to start.
	SilentAfter = 30_000
	MaxOutages  = 64
)

// An Excuse says until when a producer's silence may be innocent. A collector says what it has done, and has one only if it was turned away.
type Excuse struct {
	Until uint32 // in seconds
	Fresh bool   // it has sent only one sample. Otherwise it may have been removed
}

// EverExcused is the excuse of a producer of which only imported series are silent, or those of jobs that have finished.
var EverExcused = Excuse{Until: math.MaxUint32, Fresh: true}

func (e Excuse) millis() int64 { return int64(e.Until) * 1000 }

// A Silence is the times at which a target is taken to be down: one each interval, from one time up to another.
type Silence struct{ From, To, Interval int64 }

// Silence returns the scrapes that an absentee has surely missed, of those that it lacks.
func (r *View) Silence(p Absentee, m Missing) Silence {
	// One that is still sending its first backlog has missed nothing.
	due := r.arrived(p.ID)
	s := Silence{To: batch.Forever, Interval: p.interval}
	if m.Of == nil {
		due = max(due, m.From, absence.ShortOf(p.Through, p.interval))
	} else {
		due = max(due, m.Of.From)
		s.To = m.Of.To
		s.Interval = m.Of.Interval
	}
	s.From = due + SilentAfter
	switch {
	case s.To != batch.Forever && p.mayBePause(m.Of):
		s.From = batch.Forever
	case s.To != batch.Forever || p.excuse.Until == 0:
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
func (r *View) clearOfOutages(from int64) int64 { return ClearOf(r.shownOutages, from) }

func ClearOf(outages []batch.Span, from int64) int64 {
	for _, outage := range outages {
		if outage.From < from {
			from = max(from, outage.To+SilentAfter)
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
func (r *View) arrived(id string) int64 {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if p := r.byID[id]; p != nil && p.Index < len(r.published) {
		return r.published[p.Index].Arrived
	}
	return batch.Never
}

func PutOutages(e *encoding.Encbuf, all []batch.Span) {
	e.PutUvarint(len(all))
	for _, outage := range all {
		e.PutVarint64(outage.From)
		e.PutVarint64(outage.To - outage.From)
	}
}

func ReadOutages(d *codec.Decoder) (all []batch.Span) {
	for range d.UpTo(MaxOutages) {
		from := d.Varint64()
		all = append(all, batch.Span{From: from, To: from + d.Varint64()})
	}
	return all
}
