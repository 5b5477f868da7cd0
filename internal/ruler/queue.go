package ruler

import (
	"context"
	"slices"
	"sync"
)

// A queue holds slots for a pool of workers. Each team has a line in it, as do the cluster's own rules, and a free worker goes
// to the line that has the fewest. So one team's rules may have all the workers, but none that another's could use.
type queue struct {
	ready chan struct{} // has a value for each slot

	mu    sync.Mutex // guards lines
	lines []*line    // the one that was served longest ago first
}

type line struct {
	team    string
	slots   []*slot
	workers int
}

func newQueue() *queue { return &queue{ready: make(chan struct{}, maxAlerting)} }

func (q *queue) len() int { return len(q.ready) }

// put reports whether there is room.
func (q *queue) put(s *slot) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	select {
	case q.ready <- struct{}{}:
	default:
		return false
	}
	i := slices.IndexFunc(q.lines, func(l *line) bool { return l.team == s.rule.Within })
	if i < 0 {
		i, q.lines = 0, slices.Insert(q.lines, 0, &line{team: s.rule.Within})
	}
	q.lines[i].slots = append(q.lines[i].slots, s)
	return true
}

// next follows the receipt of a value from ready.
func (q *queue) next() (s *slot, done func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	best := -1
	for i, l := range q.lines {
		if len(l.slots) > 0 && (best < 0 || l.workers < q.lines[best].workers) {
			best = i
		}
	}
	l := q.lines[best]
	q.lines = append(slices.Delete(q.lines, best, best+1), l)
	s, l.slots[0], l.slots = l.slots[0], nil, l.slots[1:]
	l.workers++
	return s, func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		l.workers--
		if l.workers+len(l.slots) == 0 {
			q.lines = slices.DeleteFunc(q.lines, func(other *line) bool { return other == l })
		}
	}
}

// takeSlot serves two queues alike, however long either is. They may be the same. It returns nil once the context has ended.
func takeSlot(ctx context.Context, one, other *queue) (s *slot, done func()) {
	select {
	case <-one.ready:
		return one.next()
	case <-other.ready:
		return other.next()
	case <-ctx.Done():
		return nil, nil
	}
}
