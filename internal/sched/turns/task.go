package turns

import (
	"context"
	"time"
)

const (
	// A task runs for as long as it has just had to stand back, within these. Otherwise the goroutines that never yield would starve it.
	shortestSlice, longestSlice = time.Millisecond, 10 * time.Millisecond
	// lateAfter is the age from which new steps may also take the cores that are otherwise left to others.
	lateAfter = 2 * time.Second
)

// A Task is some work of one goroutine.
type Task struct {
	queue   *Queue
	class   Class
	began   time.Time
	since   time.Time // zero unless it is running
	slice   time.Duration
	granted chan struct{}
	ended   <-chan struct{} // or nil

	queuedAt, grantedAt time.Time // guarded by the queue's lock
}

// Task returns one that is not running.
func (q *Queue) Task(class Class) *Task { return &Task{queue: q, class: class, began: time.Now()} }

// Within has the task wait for no turn once a context has ended. Its work must then end too.
func (t *Task) Within(ctx context.Context) *Task {
	t.ended = ctx.Done()
	return t
}

// Yield comes before each small piece of work. It waits for a turn, unless the task's last one has only just begun.
func (t *Task) Yield() {
	if !t.since.IsZero() {
		ran := time.Since(t.since)
		if ran < max(shortestSlice, t.slice) {
			return
		}
		if !hasIdleCore() {
			standBack()
		}
		stoodBack := time.Since(t.since) - ran
		t.slice = min(stoodBack, longestSlice)
		t.queue.noteYield(ran, stoodBack)
	}
	if t.queue != nil {
		t.queue.await(t)
	}
	t.since = time.Now()
}

// Stop gives the turn back. The task may go on later.
func (t *Task) Stop() {
	if !t.since.IsZero() && t.queue != nil {
		t.queue.leave(t)
	}
	t.since = time.Time{}
}

func (t *Task) isLate() bool { return t.class == NewSteps && time.Since(t.began) >= lateAfter }

type contextKey struct{}

type line struct {
	queue *Queue
	class Class
}

// Context returns one whose work takes turns in a class.
func (q *Queue) Context(ctx context.Context, class Class) context.Context {
	return context.WithValue(ctx, contextKey{}, line{q, class})
}

// TaskOf returns a new task for some of a context's work. Unless that is from Context, the task never waits.
func TaskOf(ctx context.Context) *Task {
	l, _ := ctx.Value(contextKey{}).(line)
	return l.queue.Task(l.class).Within(ctx)
}
