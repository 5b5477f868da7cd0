package turns

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/sched/ration"
)

const (
	// A task that has not yielded for stalledAfter no longer counts.
	stalledAfter = 50 * time.Millisecond
	adjustEvery  = 4 * stalledAfter
	// A turn is taken away while work waits for a core for over crowded times as long as they run, and given back under uncrowded.
	crowded, uncrowded = 0.4, 0.2
)

// A Queue hands out turns. A nil one has every task run at once. It is safe for concurrent use.
type Queue struct {
	usual, most int
	contention  func() float64
	hasIdle     func() bool // or nil
	rations     *ration.Rations
	rested      ration.Alarm
	// How long tasks have run, and then waited for the process's other goroutines, since the turns were last adjusted.
	ran, stoodBack atomic.Int64
	wasCrowded     atomic.Bool // when they were

	mu       sync.Mutex // guards the rest
	afforded int        // the turns that short work and other processes leave room for
	running  []*Task
	waiting  [classes][]*Task // in the order in which they came
	spent    [classes]float64 // the time that each has had, over its weight
	level    float64          // that of the class which last got a turn
	watched  bool             // a timer is about to call watch
	hurried  int              // see Hurry

	adjusted time.Time // belongs to watch
}

// New returns a queue with usual turns for work that can wait a moment, and most in all. contention, which may be nil,
// returns how long the process's threads have waited for a core since its last call, over how long they have run.
func New(usual, most int, contention func() float64) *Queue {
	q := &Queue{usual: usual, most: most, contention: contention, afforded: most, rations: ration.New(most, nil)}
	q.rested.Ring = func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.dispatch()
	}
	return q
}

// ForProcess returns a queue that leaves one of the process's cores free, and half of them where it can.
func ForProcess() *Queue {
	cores := runtime.GOMAXPROCS(0)
	q := New(max(2, (cores+1)/2), max(2, cores-1), new(threadTimes).contention)
	q.rations = ration.New(cores, (&idleTimes{cores: cores}).idleCores)
	q.hasIdle = (&idleTimes{cores: cores}).hasIdleCores
	return q
}

// Cores is how many tasks usually run at once.
func (q *Queue) Cores() int { return q.usual }

// Rations are those by which it goes, for the rest of the server to share.
func (q *Queue) Rations() *ration.Rations {
	if q == nil {
		return nil
	}
	return q.rations
}

// Hurry is for a rule that waits for a place in the exact path's budget. Until done, the queries that have those go without a ration.
func (q *Queue) Hurry() (done func()) {
	if q == nil {
		return func() {}
	}
	change := func(by int) {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.hurried += by
		q.dispatch()
	}
	change(1)
	return func() { change(-1) }
}

// IsCrowded reports whether work has lately had to wait for cores.
func (q *Queue) IsCrowded() bool { return q != nil && q.wasCrowded.Load() }

// Delay is for how long the task that is next in a class has waited, or 0 if there is none.
func (q *Queue) Delay(class Class) time.Duration {
	if q == nil {
		return 0
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if line := q.waiting[class]; len(line) > 0 {
		return time.Since(line[0].queuedAt)
	}
	return 0
}

// CoresFor is how many tasks like t are worth starting for one job now.
func (q *Queue) CoresFor(t *Task) int {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting[t.class]) > 0 { // A further one would only stand in line, and its job would wait for it.
		return 1
	} else if t.class.keepsTurns() {
		return q.usualFor(t)
	}
	return min(q.usualFor(t), q.afforded)
}

// usualFor is how many of the turns a task's kind of work may have, if there is room for them all.
func (q *Queue) usualFor(t *Task) int {
	if t.class.leavesRoom() && !t.isLate() {
		return q.usual
	}
	return q.most
}

// await ends a task's turn, if it has one, and waits for its next, unless its work has ended.
func (q *Queue) await(t *Task) {
	if t.granted == nil {
		t.granted = make(chan struct{}, 1)
	}
	q.mu.Lock()
	q.spent[t.class] = max(q.spent[t.class], q.level-longestSlice.Seconds()/weights[t.class]) // An idle class saves up one turn at most.
	q.release(t)
	t.queuedAt = time.Now()
	q.waiting[t.class] = append(q.waiting[t.class], t)
	q.dispatch()
	q.mu.Unlock()
	select {
	case <-t.granted:
	case <-t.ended:
		q.withdraw(t)
	}
}

func (q *Queue) withdraw(t *Task) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if i := slices.Index(q.waiting[t.class], t); i >= 0 {
		q.waiting[t.class] = slices.Delete(q.waiting[t.class], i, i+1)
	} else {
		<-t.granted
	}
}

func (q *Queue) leave(t *Task) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.release(t)
	q.dispatch()
}

// release takes a task's turn, if it has one. The caller holds the lock, as for the next two.
func (q *Queue) release(t *Task) {
	if i := slices.Index(q.running, t); i >= 0 {
		q.running = slices.Delete(q.running, i, i+1)
		took := time.Since(t.grantedAt)
		q.spent[t.class] += took.Seconds() / weights[t.class]
		if line, isRationed := t.class.line(); isRationed {
			q.rations.Charge(line, took)
		}
	}
}

// dispatch gives out the turns that are free.
func (q *Queue) dispatch() {
	for t := q.next(); t != nil; t = q.next() {
		line := q.waiting[t.class]
		line[0], q.waiting[t.class] = nil, line[1:]
		q.running = append(q.running, t)
		q.level = max(q.level, q.spent[t.class])
		t.grantedAt = time.Now()
		t.granted <- struct{}{}
	}
	if !q.watched && len(q.running) > 0 {
		q.watched = true
		time.AfterFunc(stalledAfter, q.watch)
	}
}

// mustRest reports whether a class's ration is spent, and then has the lines looked at again.
func (q *Queue) mustRest(c Class) bool {
	line, isRationed := c.line()
	isHurried := q.hurried > 0 && c.holdsSlot()
	return isRationed && !isHurried && q.rations.MustRest(line, &q.rested)
}

// next returns the waiting task that may run now, or nil. Of two classes that have had as much, the more urgent goes first.
func (q *Queue) next() (best *Task) {
	for class, line := range &q.waiting {
		goesFirst := best == nil || q.spent[class] < q.spent[best.class]
		if len(line) > 0 && goesFirst && q.hasRoom(line[0]) {
			best = line[0]
		}
	}
	return best
}

func (q *Queue) hasRoom(t *Task) bool {
	if q.mustRest(t.class) {
		return false
	}
	others, leavingRoom := 0, 0
	for _, other := range q.running {
		if !other.class.keepsTurns() {
			others++
		}
		if other.class.leavesRoom() {
			leavingRoom++
		}
	}
	isAfforded := t.class.keepsTurns() || others < q.afforded
	return len(q.running) < q.most && isAfforded && (!t.class.leavesRoom() || leavingRoom < q.usualFor(t))
}

// watch runs now and then while any task does.
func (q *Queue) watch() {
	change := q.measure()
	q.mu.Lock()
	defer q.mu.Unlock()
	least := max(1, q.usual/2)
	q.afforded = min(max(q.afforded+change, least), q.most)
	for _, t := range slices.Clone(q.running) {
		if time.Since(t.grantedAt) >= stalledAfter {
			q.release(t)
		}
	}
	q.watched = false
	q.dispatch()
}

func (q *Queue) noteYield(ran, stoodBack time.Duration) {
	if q != nil {
		q.ran.Add(int64(ran))
		q.stoodBack.Add(int64(stoodBack))
	}
}

// measure returns by how many the turns should change.
func (q *Queue) measure() int {
	if q.contention == nil || time.Since(q.adjusted) < adjustEvery {
		return 0
	}
	q.adjusted = time.Now()
	within := float64(q.stoodBack.Swap(0)) / float64(max(1, q.ran.Swap(0)))
	contention := max(within, q.contention())
	if q.hasIdle != nil && q.hasIdle() {
		contention = 0
	}
	q.wasCrowded.Store(contention > crowded)
	switch {
	case contention > crowded:
		return -max(1, q.most/4)
	case contention < uncrowded:
		return max(1, q.most/8)
	}
	return 0
}
