package roster

import (
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/wire/batch"
)

// An Absentee is a producer that could match a query but is not complete for it.
type Absentee struct {
	*Catalog
	State   State // Live if only some of its series, or only some times, are missing, or if it is merely slow
	Through int64
	Delay   int64 // how long after their times its samples usually arrive
	Missing []Missing
	// Gone is the time after which it counts neither for nor against. It is batch.Forever unless the whole producer is silent.
	Gone int64

	clock, retired int64
	matches        bool // some series in its catalog is selected
}

// Missing is one thing that an absentee lacks.
type Missing struct {
	batch.Span          // the times at which it counts against coverage
	Of         *Absence // nil if it is about all of the producer's active series, from now on
}

// absent reports whether the samples are not waited for at this cut. Every answer that they could match says so.
func (m Missing) absent() bool { return m.Of == nil || m.Of.Open() && m.Of.Cause <= Delayed }

// Describe returns the state that a certificate gives the absentee and, unless all of its series are
// meant, the labels that those have in common.
func (a *Absentee) Describe() (state string, only labels.Labels) {
	if a.State == Absent || a.State == Down {
		return a.State.String(), only
	}
	states := [...]string{"absent", "down", "failing", "limited", "gap"}
	first := len(states) - 1
	for i, m := range a.Missing {
		switch {
		case m.Of == nil:
			return states[0], labels.Labels{}
		case m.absent() && a.clock <= m.To:
			first = 0
		case m.absent():
			first = min(first, 1)
		case m.Of.Cause != Overdue:
			first = min(first, int(m.Of.Cause))
		}
		if i == 0 {
			only = a.labelsOf(m.Of)
		}
		only = intersect(only, a.labelsOf(m.Of))
	}
	b := labels.NewBuilder(only)
	a.Common.Range(func(l labels.Label) {
		if only.Get(l.Name) == l.Value {
			b.Del(l.Name)
		}
	})
	return states[first], b.Labels()
}
