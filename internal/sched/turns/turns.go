// Package turns shares a few cores among tasks that compute, and leaves the others to answering and saving.
//
// Go has no priorities. It lets a goroutine keep a core for 10 ms, and looks at the network mostly when a core
// is idle. So once every core computes, a query that needs 0.2 ms waits in line at each of its hops. Here a task
// offers its core to the others every millisecond, and the one that has run for the least time so far goes next.
// Nobody has to know its cost beforehand: the repair of one host overtakes the first load of a dashboard,
// which overtakes a scan of the whole fleet.
package turns

import (
	"context"
	"runtime"
	"slices"
	"sort"
	"sync"
	"time"
)

const slice = time.Millisecond

// A Queue hands out turns. A nil one has every task run at once. It is safe for concurrent use.
type Queue struct {
	cores int

	mu      sync.Mutex // guards the rest
	running int
	waiting []*Task // in order of rank
}

// New returns a queue for so many cores.
func New(cores int) *Queue { return &Queue{cores: cores} }

// Cores is how many tasks run at once.
func (q *Queue) Cores() int { return q.cores }

// A Task is some work of one goroutine. Between Yield and Stop it must not wait for another task.
type Task struct {
	// Rank, if not nil, gives its place in line in place of the time that it has run. The lowest goes first.
	Rank func(ran time.Duration) time.Duration

	queue     *Queue
	ctx       context.Context
	ran, rank time.Duration
	since     time.Time // zero unless it is running
	held      bool
	granted   chan struct{}
}

// Task returns one that is not running. Once ctx has ended, it no longer waits for turns.
func (q *Queue) Task(ctx context.Context) *Task { return &Task{queue: q, ctx: ctx} }

// Yield comes before each small piece of work. It waits for a turn, unless the task's last one has only just begun.
func (t *Task) Yield() {
	if t.since.IsZero() {
		t.wait()
	} else if ran := time.Since(t.since); ran >= slice {
		t.ran += ran
		runtime.Gosched()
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
	t.rank = t.ran
	if t.Rank != nil {
		t.rank = t.Rank(t.ran)
	}
	if t.granted == nil {
		t.granted = make(chan struct{}, 1)
	}
	q.mu.Lock()
	q.waiting = slices.Insert(q.waiting, sort.Search(len(q.waiting), func(i int) bool { return q.waiting[i].rank > t.rank }), t)
	q.release(t)
	q.mu.Unlock()
	select {
	case <-t.granted:
	case <-t.ctx.Done():
		q.mu.Lock()
		defer q.mu.Unlock()
		if i := slices.Index(q.waiting, t); i >= 0 {
			q.waiting = slices.Delete(q.waiting, i, i+1)
		} else {
			<-t.granted
		}
	}
}

// Stop gives the core back. The task may go on later.
func (t *Task) Stop() {
	if t.since.IsZero() {
		return
	}
	t.ran, t.since = t.ran+time.Since(t.since), time.Time{}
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
		q.running--
	}
	for ; q.running < q.cores && len(q.waiting) > 0; q.running++ {
		next := q.waiting[0]
		q.waiting, next.held = slices.Delete(q.waiting, 0, 1), true
		next.granted <- struct{}{}
	}
}
