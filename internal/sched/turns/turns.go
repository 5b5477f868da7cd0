// Package turns shares a few cores among the tasks that compute summaries, and leaves the others to saving and answering.
//
// Go has no priorities. It lets a goroutine keep a core for 10 ms, and looks at the network mostly when a core
// is idle. So once every core computes, a log record or a query that needs 0.2 ms waits in line at each of its hops.
// Here a task offers its core to the others every millisecond, and the most urgent class goes next.
//
// Two exceptions keep queries from waiting for the second that a large step takes. A task that has hardly run goes
// first whatever its class, so nobody has to know its cost beforehand. And repairs go before new steps until those are late, since a
// query does without a new step, and waits for a repair.
package turns

import (
	"runtime"
	"slices"
	"sync"
	"time"
)

const (
	// A task runs for as long as it has just had to stand back, within these. Otherwise the goroutines that never yield would starve it.
	shortestSlice, longestSlice = time.Millisecond, 10 * time.Millisecond
	// brief is how long a task runs before its class counts.
	brief = 5 * time.Millisecond
	// lateAfter is the age from which new steps may also take the cores that are otherwise left to others.
	lateAfter = 2 * time.Second
	// urgentAfter is that from which they go before repairs.
	urgentAfter = 6 * time.Second
)

// A Class is a kind of work.
type Class uint8

// The classes.
const (
	NewSteps Class = iota
	Repairs
	NewViews
	classes
)

// A Queue hands out turns. A nil one has every task run at once. It is safe for concurrent use.
type Queue struct {
	cores, most int

	mu      sync.Mutex // guards the rest
	running [classes]int
	waiting []*Task // in the order in which they came
}

// New returns a queue for so many cores. For repairs, and while new steps are late, it has most.
func New(cores, most int) *Queue { return &Queue{cores: cores, most: most} }

// Cores is how many tasks usually run at once.
func (q *Queue) Cores() int { return q.cores }

// A Task is some work of one goroutine. Between Yield and Stop it must not wait for another task.
type Task struct {
	queue   *Queue
	class   Class
	began   time.Time
	ran     time.Duration
	since   time.Time // zero unless it is running
	slice   time.Duration
	held    bool
	granted chan struct{}
}

// Task returns one that is not running.
func (q *Queue) Task(class Class) *Task { return &Task{queue: q, class: class, began: time.Now()} }

// CoresFor is how many tasks like t may run at once.
func (q *Queue) CoresFor(t *Task) int {
	if t.class == Repairs {
		return q.most
	}
	return q.cores
}

// Yield comes before each small piece of work. It waits for a turn, unless the task's last one has only just begun.
func (t *Task) Yield() {
	if t.since.IsZero() {
		t.wait()
	} else if ran := time.Since(t.since); ran >= max(shortestSlice, t.slice) {
		t.ran += ran
		runtime.Gosched()
		t.slice = min(time.Since(t.since)-ran, longestSlice)
		t.wait()
	} else {
		return
	}
	t.since = time.Now()
}

func (t *Task) wait() {
	q := t.queue
	if q == nil {
		return
	}
	if t.granted == nil {
		t.granted = make(chan struct{}, 1)
	}
	q.mu.Lock()
	q.waiting = append(q.waiting, t)
	q.release(t)
	q.mu.Unlock()
	<-t.granted
}

// Stop gives the core back. The task may go on later.
func (t *Task) Stop() {
	if t.since.IsZero() {
		return
	}
	t.ran += time.Since(t.since)
	t.since = time.Time{}
	if q := t.queue; q != nil {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.release(t)
	}
}

// release takes a task's core, if it has one, and gives out those that are free. The caller holds the lock.
func (q *Queue) release(t *Task) {
	if t.held {
		t.held = false
		q.running[t.class]--
	}
	for i := q.next(); i >= 0; i = q.next() {
		next := q.waiting[i]
		q.waiting = slices.Delete(q.waiting, i, i+1)
		q.running[next.class]++
		next.held = true
		next.granted <- struct{}{}
	}
}

// next returns the place of the waiting task that may run now, or -1. A shard has only a few tasks, so the list is short.
func (q *Queue) next() int {
	running := q.running[NewSteps] + q.running[Repairs] + q.running[NewViews]
	best, room := -1, q.cores
	for i, t := range q.waiting {
		if t.isLate() || t.class == Repairs {
			room = q.most
		}
		if best < 0 || q.rank(t) < q.rank(q.waiting[best]) {
			best = i
		}
	}
	if running >= room {
		return -1
	}
	return best
}

func (q *Queue) rank(t *Task) int {
	switch {
	case t.ran < brief:
		return -2
	case t.class != NewViews && q.running[t.class] == 0 && q.running[NewSteps]+q.running[Repairs] > 0: // Each keeps one core.
		return -1
	case t.class == NewSteps && time.Since(t.began) >= urgentAfter:
		return 0
	case t.class == Repairs:
		return 1
	case t.class == NewSteps:
		return 2
	}
	return 3
}

func (t *Task) isLate() bool { return t.class == NewSteps && time.Since(t.began) >= lateAfter }
