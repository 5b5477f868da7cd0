package turns_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"vouch/internal/sched/turns"
)

// work stands for computing. In a bubble, it takes exactly that long.
func work(task *turns.Task, millis int) {
	defer task.Stop()
	for range millis {
		task.Yield()
		time.Sleep(time.Millisecond)
	}
}

// play runs some milliseconds of each class from a start, beside four new steps of 3 s each, and says how long each took.
func play(t *testing.T, most int, start time.Duration, millis map[turns.Class]int) (took [turns.NewViews + 1]time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		q, began := turns.New(2, most), time.Now()
		var steps, others sync.WaitGroup
		for range 4 {
			steps.Go(func() { work(q.Task(turns.NewSteps), 3000) })
		}
		time.Sleep(start)
		for class, millis := range millis {
			others.Go(func() {
				work(q.Task(class), millis)
				took[class] = time.Since(began) - start
			})
		}
		steps.Wait()
		took[turns.NewSteps] = time.Since(began)
		others.Wait()
	})
	return took
}

func near(t *testing.T, what string, got time.Duration, millis int) {
	t.Helper()
	if want := time.Duration(millis) * time.Millisecond; (got - want).Abs() > 5*time.Millisecond+want/50 {
		t.Errorf("%s took %s, want about %d ms", what, got, millis)
	}
}

func TestNewViewsWaitForNewStepsAndRepairsKeepOneCore(t *testing.T) {
	took := play(t, 2, time.Second, map[turns.Class]int{turns.Repairs: 1000, turns.NewViews: 500})
	near(t, "the repair", took[turns.Repairs], 1000)
	near(t, "the new steps", took[turns.NewSteps], 6500)
	near(t, "the new view", took[turns.NewViews], 6000)
}

func TestABriefTaskOvertakesAll(t *testing.T) {
	near(t, "it", play(t, 2, time.Second, map[turns.Class]int{turns.NewViews: 4})[turns.NewViews], 4)
}

func TestLateStepsTakeMoreCores(t *testing.T) {
	near(t, "they", play(t, 4, 0, nil)[turns.NewSteps], 4000)
	near(t, "a repair beside them", play(t, 4, 2500*time.Millisecond, map[turns.Class]int{turns.Repairs: 100})[turns.Repairs], 100)
}

func TestRepairsTakeAllCoresButOneFromStepsThatAreNotLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := turns.New(2, 4)
		var steps, repairs sync.WaitGroup
		for range 4 {
			steps.Go(func() { work(q.Task(turns.NewSteps), 1000) })
		}
		time.Sleep(100 * time.Millisecond)
		began := time.Now()
		for range 6 {
			repairs.Go(func() { work(q.Task(turns.Repairs), 300) })
		}
		repairs.Wait()
		near(t, "the repairs", time.Since(began), 600)
		steps.Wait()
	})
}
