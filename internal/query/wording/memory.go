package wording

import (
	"slices"
	"sync/atomic"

	"vouch/internal/certificate"
	"vouch/internal/roster/rosterview"
)

const (
	// keptFor is in milliseconds.
	keptFor = 60_000
	// producersPerSecond takes under a hundredth of a core.
	producersPerSecond = 20_000
	// fewProducers are looked at whatever the budget.
	fewProducers = 32
)

// A Budget bounds one server's work on describing. The zero value is ready, and it is safe for concurrent use.
type Budget struct{ spentUntil atomic.Int64 }

func (b *Budget) spend(producers int, now int64) bool {
	until := b.spentUntil.Load()
	return until <= now && b.spentUntil.CompareAndSwap(until, max(until, now-1000)+int64(1+producers*1000/producersPerSecond))
}

// A Memory has the last group that was found for some selectors. The zero value is ready, and it is safe for concurrent use.
type Memory struct{ last atomic.Pointer[finding] }

type finding struct {
	at    int64
	of    certificate.Producers
	group *certificate.Group
}

// Group returns what most of an answer's missing producers have in common, or nil. named is its certificate's account of the report.
// A refusal also says since when, which differs between answers that name the same producers. So for one, Since is either fresh or zero.
func (m *Memory) Group(report *rosterview.Completeness, named certificate.Producers, refused bool, budget *Budget, now int64) *certificate.Group {
	if named.AbsentCount < 2 {
		return nil
	}
	last := m.last.Load()
	known := last != nil && now < last.at+keptFor && isSame(last.of, named)
	if known && !refused {
		return last.group
	}
	work := named.AbsentCount + min(named.Required, mostCompared)
	if work <= fewProducers || budget.spend(work, now) {
		named.Absent = slices.Clone(named.Absent[:min(len(named.Absent), fewProducers)])
		last = &finding{at: now, of: named, group: findGroup(report, named.AbsentCount)}
		m.last.Store(last)
		return last.group
	}
	if !known || last.group == nil {
		return nil
	}
	undated := *last.group
	undated.Since = 0
	return &undated
}

func isSame(before, now certificate.Producers) bool {
	sameEntry := func(a, b certificate.Absent) bool { return a.ID == b.ID && a.State == b.State }
	sameCounts := before.AbsentCount == now.AbsentCount && before.Required == now.Required
	return sameCounts && slices.EqualFunc(before.Absent, now.Absent[:min(len(now.Absent), fewProducers)], sameEntry)
}
