package turns_test

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"vouch/internal/sched/turns"
)

// work stands for computing, until a time. In a bubble it counts exactly the milliseconds that it has had.
func work(task *turns.Task, until time.Time, millis *atomic.Int64) {
	defer task.Stop()
	for task.Yield(); time.Now().Before(until); task.Yield() {
		time.Sleep(time.Millisecond)
		millis.Add(1)
	}
}

// expect runs eight tasks of each class for a second, and checks the milliseconds that each class gets.
func expect(t *testing.T, q *turns.Queue, want map[turns.Class]int64) {
	t.Helper()
	got, until := map[turns.Class]*atomic.Int64{}, time.Now().Add(time.Second)
	var tasks sync.WaitGroup
	for class := range want {
		millis := new(atomic.Int64)
		got[class] = millis
		for range 8 {
			tasks.Go(func() { work(q.Task(class), until, millis) })
		}
	}
	tasks.Wait()
	for class, millis := range want {
		if had := got[class].Load(); max(had-millis, millis-had) > 40 {
			t.Errorf("of %v, class %d had %d ms", want, class, had)
		}
	}
}

func TestClassesShareTheTurnsByWeightAndSaveNothingUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := turns.New(3, 3, nil)
		expect(t, q, map[turns.Class]int64{turns.History: 3000})
		expect(t, q, map[turns.Class]int64{turns.History: 2400, turns.OneOff: 600})
		expect(t, q, map[turns.Class]int64{turns.NewSteps: 2250, turns.Repairs: 562, turns.History: 188})
	})
}

func TestBurstsLeaveCoresFreeUntilNewStepsAreLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := turns.New(2, 4, nil)
		expect(t, q, map[turns.Class]int64{turns.NewSteps: 1846, turns.History: 154})
		expect(t, q, map[turns.Class]int64{turns.OneOff: 4000})

		var millis atomic.Int64
		var steps sync.WaitGroup
		for range 4 {
			steps.Go(func() { work(q.Task(turns.NewSteps), time.Now().Add(4*time.Second), &millis) })
		}
		steps.Wait()
		if want := int64(2*2000 + 4*2000); millis.Load() != want {
			t.Errorf("new steps had %d ms in 4 s, want %d", millis.Load(), want)
		}
	})
}

func TestThereAreFewerTurnsWhileOtherProcessesHaveTheCores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var contention atomic.Int64
		q := turns.New(2, 4, func() float64 { return float64(contention.Load()) })
		adjust := func(to int64) {
			contention.Store(to)
			work(q.Task(turns.History), time.Now().Add(time.Second), new(atomic.Int64))
		}
		adjust(1)
		expect(t, q, map[turns.Class]int64{turns.Recurring: 1000})
		expect(t, q, map[turns.Class]int64{turns.Awaited: 1000})
		expect(t, q, map[turns.Class]int64{turns.Awaited: 1000, turns.NewSteps: 2000})
		expect(t, q, map[turns.Class]int64{turns.Awaited: 1000, turns.Repairs: 3000})
		expect(t, q, map[turns.Class]int64{turns.Awaited: 1000, turns.Alerts: 3000})
		expect(t, q, map[turns.Class]int64{turns.Awaited: 1000, turns.HeldSteps: 2000})
		adjust(0)
		expect(t, q, map[turns.Class]int64{turns.Recurring: 4000})
	})
}

func TestNoTurnIsTakenAwayWhileCoresAreIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := turns.New(2, 4, func() float64 { return 1 })
		q.SetHasIdle(func() bool { return true })
		work(q.Task(turns.History), time.Now().Add(time.Second), new(atomic.Int64))
		expect(t, q, map[turns.Class]int64{turns.Graphs: 4000})
	})
}

func TestATaskThatDoesNotYieldHoldsNobodyUpForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := turns.New(1, 1, nil)
		stuck := turns.TaskOf(q.Context(t.Context(), turns.OneOff))
		stuck.Yield()
		expect(t, q, map[turns.Class]int64{turns.History: 950})
		stuck.Stop()
		expect(t, q, map[turns.Class]int64{turns.History: 1000})
	})
}

func TestAlertsKeepTheirShareInAFloodOfQueries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := turns.New(3, 3, nil)
		defer flood(q, 100, turns.OneOff, turns.Recurring).Wait()
		time.Sleep(time.Second)
		expect(t, q, map[turns.Class]int64{turns.Alerts: 3000 * 32 / 37})
	})
}

func TestTheDelayIsThatOfOneClassesLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := turns.New(2, 2, nil)
		defer flood(q, 1000, turns.Awaited).Wait()
		time.Sleep(2 * time.Second)
		if mends, steps := q.Delay(turns.Awaited), q.Delay(turns.NewSteps); mends < 450*time.Millisecond || mends > 550*time.Millisecond || steps != 0 {
			t.Errorf("a thousand tasks wait for %v, and a class with none for %v", mends, steps)
		}
		if mends, steps := q.CoresFor(q.Task(turns.Awaited)), q.CoresFor(q.Task(turns.NewSteps)); mends != 1 || steps != 2 {
			t.Errorf("a job is to start %d tasks behind that line, and %d in a class with none", mends, steps)
		}
	})
}

// flood runs so many tasks of each class for three seconds.
func flood(q *turns.Queue, each int, classes ...turns.Class) *sync.WaitGroup {
	tasks, until := new(sync.WaitGroup), time.Now().Add(3*time.Second)
	for _, class := range slices.Repeat(classes, each) {
		tasks.Go(func() { work(q.Task(class), until, new(atomic.Int64)) })
	}
	return tasks
}

func TestABriefTaskOfAnIdleClassOvertakesAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := turns.New(3, 3, nil)
		defer flood(q, 30, turns.Awaited, turns.NewSteps, turns.Repairs).Wait()
		for _, class := range []turns.Class{turns.Alerts, turns.Recurring, turns.OneOff} {
			time.Sleep(500 * time.Millisecond)
			task, asked := q.Task(class), time.Now()
			task.Yield()
			if waited := time.Since(asked); waited > 3*time.Millisecond {
				t.Errorf("class %d has waited for %v", class, waited)
			}
			task.Stop()
		}
	})
}
