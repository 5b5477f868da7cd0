package turns_test

import (
	"context"
	"slices"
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

func TestShortTasksOvertakeLongOnesUnlessThoseRankFirst(t *testing.T) {
	for _, urgent := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			q, began := turns.New(2), time.Now()
			var long sync.WaitGroup
			for range 10 {
				task := q.Task(t.Context())
				if urgent {
					task.Rank = func(time.Duration) time.Duration { return -1 }
				}
				long.Go(func() { work(task, 100) })
			}
			time.Sleep(100 * time.Millisecond)
			work(q.Task(t.Context()), 5)
			if took := time.Since(began) - 100*time.Millisecond; urgent && took < 400*time.Millisecond || !urgent && took > 6*time.Millisecond {
				t.Errorf("5 ms of work took %s; were the others urgent? %t", took, urgent)
			}
			long.Wait()
			if took := time.Since(began); took < 500*time.Millisecond || took > 520*time.Millisecond {
				t.Errorf("a second of work took %s on two cores", took)
			}
		})
	}
}

func TestATaskThatIsCancelledLeavesTheLineAndLosesNoCore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := turns.New(1)
		holder := q.Task(t.Context())
		holder.Yield()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		work(q.Task(ctx), 3)

		var order []string
		var next sync.WaitGroup
		next.Go(func() {
			work(q.Task(t.Context()), 1)
			order = append(order, "next")
		})
		time.Sleep(time.Second)
		order = append(order, "holder")
		holder.Stop()
		next.Wait()
		if !slices.Equal(order, []string{"holder", "next"}) {
			t.Errorf("they ended in the order %v", order)
		}
	})
}
