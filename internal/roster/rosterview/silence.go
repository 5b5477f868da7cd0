package rosterview

import (
	"cmp"
	"math"
	"slices"

	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/promql/engine"
	"vouch/internal/roster/absence"
	"vouch/internal/roster/lane"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

const (
	// SilentAfter is how long after its turn a target must be silent to be taken for down. Prometheus would
	// say so at once, but here the samples may only be late, or a new pod may be about to start.
	SilentAfter = 30_000
	MaxOutages  = 64
)

// An Excuse says until when a producer's silence may be innocent. A collector says what it has done, and so has only Held.
type Excuse struct {
	Until uint32 // in seconds
	Fresh bool   // it has sent only one sample. Otherwise it may have been removed
	Held  Hold
}

// A Hold is the last time for which the cluster kept a producer's sender waiting, with the time to try again. It is in seconds.
type Hold struct{ From, Until uint32 }

func (h Hold) packed() int64 { return int64(h.Until-h.From)<<32 | int64(h.From) }

func unpackHold(packed int64) Hold { return Hold{uint32(packed), uint32(packed) + uint32(packed>>32)} }

// EverExcused is the excuse of a producer of which only imported series are silent, or those of jobs that have finished.
var EverExcused = Excuse{Until: math.MaxUint32, Fresh: true}

func (e Excuse) millis() int64 { return int64(e.Until) * 1000 }

// A Silence is the times at which a target is taken to be down: one each interval, from one time up to another.
type Silence struct {
	From, To, Interval int64
	Unheard            bool // the sender could not have been heard before From
}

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
	if from := CountsFrom(s.From, r.shownOutages, p.excuse.Held); from > s.From {
		s.From, s.Unheard = from, true
	}
	return s
}

// CountsFrom says whose silence it is. One that would count from some time counts only once its sender could have been heard,
// and has had time to try again. So the cluster's own trouble makes no host down, and brings none back that was down before.
func CountsFrom(from int64, outages []batch.Span, held Hold) int64 {
	from = clearOf(outages, from)
	if int64(held.From)*1000 <= from {
		from = clearOf(outages, max(from, int64(held.Until)*1000))
	}
	return from
}

func clearOf(outages []batch.Span, from int64) int64 {
	for _, outage := range outages {
		if outage.From < from {
			from = max(from, outage.To+SilentAfter)
		}
	}
	return from
}

// LacksAnyHeldSince reports whether a producer is absent that was being excused just after a time, in seconds.
// One that is absent only in part counts if it was still kept waiting at a later time. Else it may lack something for another reason.
func (r *View) LacksAnyHeldSince(since, later uint32) bool {
	const noticedWithin = 10
	r.mu.RLock()
	defer r.mu.RUnlock()
	for p := range r.unsteady {
		row := &r.published[p.Index]
		inPart := row.Waited && row.Excuse.Held.Until >= later+SilentAfter/1000
		if at := since + noticedWithin; row.Excuse.Held.From <= at && at < row.Excuse.Held.Until && (inPart || !row.Waited && row.Through < int64(at)*1000) {
			return true
		}
	}
	return false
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
