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

func TestAShortTaskOvertakesLongOnesAndTheBackgroundKeepsItsHalf(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, began := turns.New(2), time.Now()
		var reads, background sync.WaitGroup
		for range 10 {
			reads.Go(func() { work(q.Task(t.Context()), 100) })
			background.Go(func() { work(q.Background(), 30) })
		}
		time.Sleep(100 * time.Millisecond)
		work(q.Task(t.Context()), 5)
		if took := time.Since(began) - 100*time.Millisecond; took > 7*time.Millisecond {
			t.Errorf("5 ms of work took %s", took)
		}
		background.Wait()
		if took := time.Since(began); took < 295*time.Millisecond || took > 305*time.Millisecond {
			t.Errorf("300 ms of work in the background took %s", took)
		}
		reads.Wait()
		if took := time.Since(began); took < 650*time.Millisecond || took > 660*time.Millisecond {
			t.Errorf("1.3 s of work took %s on two cores", took)
		}
	})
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
