package rosterview

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/evidence"
	"vouch/internal/wire/batch"
)

// An Absentee is a producer that could match a query but is not complete for it. One that is in
// a ProducerList is shared by many queries, and never changes.
type Absentee struct {
	*Catalog
	head    idHead
	State   State // Live if only some of its series, or only some times, are missing, or if it is merely slow
	Through int64
	Delay   int64 // how long after their times its samples usually arrive
	Missing []Missing
	// Gone is the time after which it counts neither for nor against. It is batch.Forever unless the whole producer is silent.
	Gone int64

	// OnlyUnlisted says that no series in its catalog is selected, but only some that it lacks. It is then no member of its producer list.
	OnlyUnlisted bool

	producer         int32
	clock, retired   int64
	waited, repaired bool
	catchingUp       bool
	isSteady         bool  // its Through and Delay are not kept up, whatever its state
	interval         int64 // the shortest among its series
	excuse           Excuse
	trailing         trailing

	// What follows from Missing.
	latest    latestAbsence
	always    bool  // every answer names it
	whole     int64 // if so, it lacks nothing for that reason up to here
	partial   bool  // it has an Absence
	delayed   bool
	delaysAll bool           // whoever selects one of its series selects a delayed one
	grade     evidence.Grade // its catalog's
}

// An idHead is the first bytes of an ID, which mostly settle its order without the two further cache misses.
type idHead [2]uint64

func headOf(id string) idHead {
	var b [16]byte
	copy(b[:], id)
	return idHead{binary.BigEndian.Uint64(b[:]), binary.BigEndian.Uint64(b[8:])}
}

func byID(a, b *Absentee) int {
	switch {
	case a.head[0] != b.head[0]:
		return cmp.Compare(a.head[0], b.head[0])
	case a.head[1] != b.head[1]:
		return cmp.Compare(a.head[1], b.head[1])
	case a.Catalog == b.Catalog:
		return 0
	}
	return cmp.Or(strings.Compare(a.ID, b.ID), strings.Compare(a.key, b.key))
}

// A latestAbsence is the one of an absentee's absences that ends last, which mostly settles whether a query is concerned.
type latestAbsence struct {
	batch.Span
	last int64 // see lastConcerned
}

// absenteeOf returns nil for a producer that is waited for and has never lacked anything.
func absenteeOf(producer int, c *Catalog, p *Progress) *Absentee {
	if p.Waited && len(c.absences) == 0 {
		return nil
	}
	a := Absentee{Catalog: c, State: Live, Through: p.Through, Delay: p.longestDelay(), Gone: batch.Forever,
		producer: int32(producer), retired: batch.Forever, waited: p.Waited, repaired: p.Repaired}
	a.interval, a.excuse = int64(p.Interval), p.Excuse
	down := c.times.Down.Milliseconds()
	a.Missing = slices.Grow(a.Missing, len(c.absences)+int(bit(!p.Waited)))
	for _, one := range c.absences {
		a.Missing = append(a.Missing, Missing{one.Counted(down), one})
	}
	if p.State == Retired {
		a.State = Retired
		a.Gone = p.Through + down
		a.retired = p.Seal
	} else if !p.Waited {
		a.State = Absent
		a.Gone = p.Through + down
		a.Missing = append(a.Missing, Missing{Span: batch.Span{From: c.silentFrom(p), To: a.Gone}})
	}
	return a.shared()
}

// silentFrom returns the time after which a producer that is not waited for counts against coverage.
func (c *Catalog) silentFrom(p *Progress) int64 {
	switch {
	case c.times.Finished:
		return p.Through + c.times.Down.Milliseconds()
	case p.Untimed:
		return p.Through + c.times.FirstWait()
	}
	return max(p.Seal, c.Born-1) // A collector may die before it has sealed anything.
}

// orComplete returns a copy of the producer's absentee, or if that is nil, one that lacks nothing.
func (p *Row) orComplete(a *Absentee, c *Catalog, g *Progress) Absentee {
	if a != nil {
		return *a
	}
	return Absentee{Catalog: c, State: Live, Gone: batch.Forever, producer: int32(p.Producer.Index), retired: batch.Forever, waited: g.Waited, repaired: g.Repaired}
}

// shared returns a copy that is fit to be shared, with all that follows from Missing worked out.
func (a Absentee) shared() *Absentee {
	a.head, a.latest = headOf(a.ID), latestAbsence{Span: batch.Span{From: batch.Forever, To: math.MinInt64}}
	a.always, a.whole = false, batch.Forever
	a.partial = false
	a.delayed, a.delaysAll, a.grade = false, false, a.times.Grade
	for _, m := range a.Missing {
		a.partial = a.partial || m.Of != nil
		if m.isDelayed() {
			a.delayed, a.delaysAll = true, a.delaysAll || a.concernsEveryScope(m.Of)
		}
		if m.absent() {
			a.always, a.whole = true, min(a.whole, a.wholeUpTo(m))
			a.latest = latestAbsence{batch.Span{From: math.MinInt64, To: math.MaxInt64}, math.MaxInt64}
		} else if m.Of.To > a.latest.To {
			a.latest = latestAbsence{m.Of.Span, a.lastConcerned(m)}
		}
	}
	return &a
}

// wholeUpTo returns a time up to which the series that are not waited for surely have their samples.
func (a *Absentee) wholeUpTo(m Missing) int64 {
	switch {
	case m.Of == nil && a.State == Live, m.isDelayed(): // It is merely slow, and its Through is not kept up.
		return m.From
	case m.Of == nil:
		return min(m.From, a.Through)
	case m.Of.Untimed:
		return m.Of.From - a.times.FirstWait()
	}
	return m.Of.From - absence.ShortOf(0, m.Of.Interval)
}

// keeping returns the absentee itself if it loses nothing, and nil if nothing is left to say.
func (a *Absentee) keeping(keep func(Missing) bool) *Absentee {
	kept := make([]Missing, 0, 16)
	for _, m := range a.Missing {
		if keep(m) {
			kept = append(kept, m)
		}
	}
	if len(kept) == len(a.Missing) {
		return a
	} else if len(kept) == 0 && a.State != Retired {
		return nil
	}
	less := *a
	less.Missing = append(make([]Missing, 0, len(kept)), kept...)
	return less.shared()
}

// lastConcerned is the latest time at which a query can begin to evaluate, and still be concerned by an absence.
func (a *Absentee) lastConcerned(m Missing) int64 {
	switch {
	case m.Of.Reason == absence.Conflict: // A window across it is wrong, and not just short.
		return batch.Forever
	case m.Of.Cause == Overdue:
		return min(a.retired, m.Of.To)
	case m.Of.Cause == Limited, m.Of.IsBlindGap():
		// A producer retires when its saved series have ended, though their successors may go on being refused, or another sender be awaited.
		return max(a.retired, m.Of.To)
	}
	return a.retired
}

// Missing is one thing that an absentee lacks.
type Missing struct {
	batch.Span          // the times at which it counts against coverage
	Of         *Absence // nil if it is about all of the producer's active series, from now on
}

// AppendCounted appends the parts of its span that count against coverage. That is all of it, unless absences have been merged.
func (m Missing) AppendCounted(spans []batch.Span) []batch.Span {
	if m.Of == nil {
		return append(spans, m.Span)
	}
	return m.Of.Respites.AppendOutside(spans, m.Span)
}

// Unexcused reports whether something is missing only because its sender leaves it out, and returns it as it would count otherwise.
func (a *Absentee) Unexcused(m Missing) (_ Missing, excused bool) {
	if m.Of == nil || m.Of.Reason != absence.Excused {
		return m, false
	}
	plain := m.Of.Extent
	plain.Reason = absence.Plain
	return Missing{plain.Counted(a.times.Down.Milliseconds()), m.Of}, true
}

// Awaited returns the absentee as it would be at a time if no silence from since on were ever presumed down. That is itself, if it has no such.
func (a *Absentee) Awaited(since, at int64) *Absentee {
	presumed := func(m Missing) bool {
		return since <= m.From && m.From < m.To && m.To < at && m.absent() && (m.Of == nil || !m.Of.Imported())
	}
	if a.State == Retired || a.excuse.Until == EverExcused.Until || !slices.ContainsFunc(a.Missing, presumed) {
		return a
	}
	awaited := *a
	awaited.Gone, awaited.Missing = max(a.Gone, at), slices.Clone(a.Missing)
	for i, m := range a.Missing {
		if presumed(m) {
			awaited.Missing[i].To = at
		}
	}
	return awaited.shared()
}

// absent reports whether the samples are not waited for at this cut. Every answer that they could match says so.
func (m Missing) absent() bool { return m.Of == nil || m.Of.Open() && m.Of.Cause <= Delayed }

// Describe returns the state that a certificate gives the absentee and, unless all of its series are
// meant, the labels that those have in common.
func (a *Absentee) Describe() (state string, only labels.Labels) {
	state, only = a.describeWithin()
	if a.Member.IsEmpty() {
		return state, only
	}
	b := labels.NewBuilder(only)
	a.Member.Range(func(l labels.Label) { b.Set(l.Name, l.Value) })
	return state, b.Labels()
}

// describeWithin is Describe without the labels that name a member.
func (a *Absentee) describeWithin() (state string, only labels.Labels) {
	if a.State == Absent || a.State == Down {
		return a.State.String(), only
	}
	states := [...]string{"absent", "down", "failing", "limited", "gap"}
	first := len(states) - 1
	conflict := false
	for i, m := range a.Missing {
		switch {
		case m.Of == nil && a.catchingUp:
			return CatchingUp, labels.Labels{}
		case m.Of == nil:
			return states[0], labels.Labels{}
		case m.absent() && a.clock <= m.To:
			first = 0
		case m.absent():
			first = min(first, 1)
		case m.Of.Cause != Overdue:
			first = min(first, int(m.Of.Cause))
		}
		conflict = conflict || m.Of.Reason == absence.Conflict
		if i == 0 {
			only = a.labelsOf(m.Of)
		} else if other := a.labelsOf(m.Of); !labels.Equal(only, other) {
			only = absence.Intersect(only, other)
		}
	}
	if conflict {
		states[len(states)-1] = "conflict"
	}
	if labels.Equal(only, a.Common) {
		return states[first], labels.EmptyLabels()
	}
	b := labels.NewBuilder(only)
	a.Common.Range(func(l labels.Label) {
		if only.Get(l.Name) == l.Value {
			b.Del(l.Name)
		}
	})
	return states[first], b.Labels()
}
