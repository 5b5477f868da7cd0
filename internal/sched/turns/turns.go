// Package turns shares a few cores among tasks that compute, and leaves the others to answering and saving.
//
// Go has no priorities. It lets a goroutine keep a core for 10 ms, and looks at the network mostly when a core
// is idle. So once every core computes, a query that needs 0.2 ms waits in line at each of its hops. Here a task
// offers its core to the others every millisecond, and the one that has run for the least time so far goes next.
// Nobody has to know its cost beforehand: the repair of one host overtakes the first load of a dashboard,
// which overtakes a scan of the whole fleet.
//
// Half of the cores belong to such tasks, and half to those in the background. Each kind uses what the other leaves.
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

	mu               sync.Mutex // guards the rest
	read, background line
}

type line struct {
	running int
	waiting []*Task // in their order
}

// New returns a queue for so many cores.
func New(cores int) *Queue { return &Queue{cores: cores} }

// Cores is how many tasks run at once.
func (q *Queue) Cores() int { return q.cores }

// A Task is some work of one goroutine. Between Yield and Stop it must not wait for another task.
type Task struct {
	queue      *Queue
	ctx        context.Context
	background bool
	ran        time.Duration
	since      time.Time // zero unless it is running
	held       bool
	granted    chan struct{}
}

// Task returns one that is not running. Once ctx has ended, it no longer waits for turns.
func (q *Queue) Task(ctx context.Context) *Task { return &Task{queue: q, ctx: ctx} }

// Background returns a task that nobody waits for. Those take their turns in a circle.
func (q *Queue) Background() *Task {
	return &Task{queue: q, ctx: context.Background(), background: true}
}

func (t *Task) line() *line {
	if t.background {
		return &t.queue.background
	}
	return &t.queue.read
}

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
	if t.granted == nil {
		t.granted = make(chan struct{}, 1)
	}
	q.mu.Lock()
	l := t.line()
	l.waiting = slices.Insert(l.waiting, sort.Search(len(l.waiting), func(i int) bool { return !t.background && l.waiting[i].ran > t.ran }), t)
	q.release(t)
	q.mu.Unlock()
	select {
	case <-t.granted:
	case <-t.ctx.Done():
		q.mu.Lock()
		defer q.mu.Unlock()
		if i := slices.Index(l.waiting, t); i >= 0 {
			l.waiting = slices.Delete(l.waiting, i, i+1)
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
		t.line().running--
	}
	for q.read.running+q.background.running < q.cores {
		l := &q.read
		if len(l.waiting) == 0 || len(q.background.waiting) > 0 && q.background.running <= l.running {
			l = &q.background
		}
		if len(l.waiting) == 0 {
			return
		}
		next := l.waiting[0]
		l.waiting, l.running, next.held = slices.Delete(l.waiting, 0, 1), l.running+1, true
		next.granted <- struct{}{}
	}
}
