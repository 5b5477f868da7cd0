package ruler

import (
	"container/heap"
	"sync"

	"vouch/internal/query"
)

// An agenda has the slots that the scheduler holds. Each is resting or waiting. So a round costs nothing for a rule
// whose step is not due, and one look at the shards for all the rules that wait for the same thing.
type agenda struct {
	resting restingSlots
	waiting map[awaited]*party
}

// An awaited is a step, and the producers that are to reach it.
type awaited struct {
	scope query.WatchedScope
	step  int64
	shift int64 // the producers are to reach the step less this

	awaitsWriters bool // as in [query.Watch]
}

// A party is the slots that wait for the same.
type party struct {
	vigil *query.Vigil
	slots []*slot

	completed     int64 // when the producers were found to have reached the step, or 0
	beingComputed bool  // they have, and the summaries lack it
}

// rest keeps a slot until it is due.
func (a *agenda) rest(s *slot) { heap.Push(&a.resting, s) }

// due takes out the resting slots that are due at a time.
func (a *agenda) due(now int64) (all []*slot) {
	for len(a.resting) > 0 && a.resting[0].due <= now {
		all = append(all, heap.Pop(&a.resting).(*slot))
	}
	return all
}

// wait keeps a slot until its producers have reached a step.
func (a *agenda) wait(s *slot, step int64) {
	if a.waiting == nil {
		a.waiting = map[awaited]*party{}
	}
	key := awaited{s.task.Watch.Scope(), step, s.task.Watch.Shift, s.task.Watch.AwaitsWriters()}
	p := a.waiting[key]
	if p == nil {
		p = &party{vigil: s.task.Watch.Vigil()}
		a.waiting[key] = p
	}
	p.slots = append(p.slots, s)
}

// stopWaiting has the slots of some parties looked at afresh.
func (a *agenda) stopWaiting(of func(*party) bool) {
	for key, p := range a.waiting {
		if !of(p) {
			continue
		}
		for _, s := range p.slots {
			a.rest(s)
		}
		delete(a.waiting, key)
	}
}

// restingSlots is a heap with the one that is due first on top.
type restingSlots []*slot

func (h restingSlots) Len() int           { return len(h) }
func (h restingSlots) Less(i, j int) bool { return h[i].due < h[j].due }
func (h restingSlots) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *restingSlots) Push(s any)        { *h = append(*h, s.(*slot)) }

func (h *restingSlots) Pop() any {
	last := len(*h) - 1
	s := (*h)[last]
	(*h)[last] = nil
	*h = (*h)[:last]
	return s
}

// A tray holds the slots that other goroutines have given back to the scheduler.
type tray struct {
	mu    sync.Mutex
	slots []*slot
}

func (t *tray) put(s *slot) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.slots = append(t.slots, s)
}

func (t *tray) takeAll() []*slot {
	t.mu.Lock()
	defer t.mu.Unlock()
	all := t.slots
	t.slots = nil
	return all
}
