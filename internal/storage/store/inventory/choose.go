package inventory

import (
	"cmp"
	"math"
	"slices"
	"time"

	"vouch/internal/wire/apiv1"
)

// Each store has its own limit on size, and a copy never gets back what its source had dropped. So whatever makes one
// replica stand for the shard, be it a refill, a backup or a conversion, chooses among those that keep most.

// KeepingMostFirst sorts the stores from which a shard may be copied, and returns how many of them keep as much as the first.
func (d *Directory) KeepingMostFirst(names []string, index int) (equal int) {
	return keepingMostFirst(d.heardWithin(SourceWait), names, index)
}

// BetterFirst sorts them too, and returns how many have dropped as little as the first. It returns 0 if no replica is worse than those.
func (d *Directory) BetterFirst(names []string, index int) (better int) {
	heard := d.heardWithin(SourceWait)
	keepingMostFirst(heard, names, index)
	better = slices.IndexFunc(names, func(name string) bool { return compareDropped(heard[name], heard[names[0]], index) > 0 })
	if better < 0 || heard[names[better]].lacksBefore(index) == math.MaxInt64 {
		return 0
	}
	return better
}

// MayHearOfBetter reports whether all known replicas lack something, and a store has yet to say what it has, since it or this one is starting.
func (d *Directory) MayHearOfBetter(names []string, index int) bool {
	heard := d.heardWithin(SourceWait)
	d.mu.Lock()
	isStarting := time.Since(d.began) < SourceWait
	d.mu.Unlock()
	hasAll := func(name string) bool { return heard[name].lacksBefore(index) == 0 }
	return !slices.ContainsFunc(names, hasAll) && slices.ContainsFunc(names, func(name string) bool {
		its, known := heard[name]
		return (known || isStarting) && its.lacksBefore(index) == math.MaxInt64 && its.Closed[index].State != apiv1.ShardFetching
	})
}

func keepingMostFirst(heard map[string]Inventory, names []string, index int) (equal int) {
	slices.SortStableFunc(names, func(a, b string) int { return compareDropped(heard[a], heard[b], index) })
	for equal < len(names) && heard[names[equal]].lacksBefore(index) == heard[names[0]].lacksBefore(index) {
		equal++
	}
	return equal
}

func compareDropped(a, b Inventory, index int) int {
	horizon := func(of Inventory) int64 { // A copy takes it along, and warns of the times before it.
		if c, open := of.Replicas[index]; open {
			return c.Status.Horizon
		}
		return math.MaxInt64
	}
	return cmp.Or(cmp.Compare(a.lacksBefore(index), b.lacksBefore(index)), cmp.Compare(horizon(a), horizon(b)))
}

// lacksBefore is as in rawstore.Usage. A store that has nothing of the shard lacks all.
func (own Inventory) lacksBefore(index int) int64 {
	if c, open := own.Replicas[index]; open {
		return c.Usage.LacksBefore
	}
	if c := own.Closed[index]; c.Checkpoint > 0 {
		return c.LacksBefore
	}
	return math.MaxInt64
}

// heardWithin returns the inventories that are no older than age, by store.
func (d *Directory) heardWithin(age time.Duration) map[string]Inventory {
	d.mu.Lock()
	defer d.mu.Unlock()
	heard := map[string]Inventory{}
	for name, l := range d.stores {
		if time.Since(l.heard) < age {
			heard[name] = l.Inventory
		}
	}
	return heard
}

// A Survey tells a replica that waits for a shard's conversion what the owners have lately said that they have of it.
type Survey struct {
	Sources    []string // the open replicas that keep most, less those that are damaged, and so cannot be copied
	Converters []string // those that wait and have cause to convert the shard, best first
	inNeed     bool     // one is damaged, and only those that wait may have what it lacks
	Opening    bool     // one is loading the shard, or converting it
}

// Survey takes the asking store's own replica as it is now, and not as it was last announced.
func (d *Directory) Survey(owners []string, index int, self string, own ClosedReplica) Survey {
	heard := d.heardWithin(Life)
	heard[self] = Inventory{Closed: map[int]ClosedReplica{index: own}}
	var s Survey
	var open []string
	closed := func(name string) ClosedReplica { return heard[name].Closed[index] }
	isDamaged := func(name string) bool { return heard[name].Replicas[index].Usage.Damaged }
	for _, name := range owners {
		if _, isOpen := heard[name].Replicas[index]; isOpen {
			open = append(open, name)
			s.inNeed = s.inNeed || isDamaged(name)
		}
		switch closed(name).State {
		case apiv1.ShardLoading, apiv1.ShardConverting:
			s.Opening = true
			s.inNeed = s.inNeed || closed(name).Attempt == Failed
		case apiv1.ShardUnconverted:
			s.Converters = append(s.Converters, name)
		}
	}
	// The newest checkpoint leaves the fewest records to the new rules.
	slices.SortStableFunc(s.Converters, func(a, b string) int { return cmp.Compare(closed(b).Checkpoint, closed(a).Checkpoint) })
	keepingMostFirst(heard, s.Converters, index)
	if len(open) == 0 {
		return s
	}
	open = open[:keepingMostFirst(heard, open, index)]
	theirs := heard[open[0]].lacksBefore(index)
	s.Sources = slices.DeleteFunc(open, isDamaged)
	s.Converters = slices.DeleteFunc(s.Converters, func(name string) bool {
		its, attempt := heard[name].lacksBefore(index), closed(name).Attempt
		keepsMore := its < theirs && attempt != Failed
		mayBeSounder := its == theirs && len(s.Sources) == 0 && attempt == Untried // Not all damage can be repaired.
		return !keepsMore && !mayBeSounder
	})
	return s
}

// MustLend reports whether a replica that waits can do nothing better than to help a damaged one.
func (s Survey) MustLend(name string) bool {
	return s.inNeed && len(s.Sources) == 0 && (s.Opening || !slices.Contains(s.Converters, name))
}
