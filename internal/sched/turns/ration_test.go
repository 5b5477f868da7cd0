package turns_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"vouch/internal/sched/ration"
	"vouch/internal/sched/turns"
)

// spent returns a queue in which people get no turn for some seconds.
func spent() *turns.Queue {
	q := turns.New(2, 2, nil)
	q.Rations().Tighten()
	q.Rations().Charge(ration.People, time.Hour)
	return q
}

func TestATaskLeavesItsLineWithItsReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, began := spent(), time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		task := q.Task(turns.Awaited).Within(ctx)
		task.Yield()
		task.Stop()
		if waited := time.Since(began); waited != time.Second || q.Delay(turns.Awaited) != 0 {
			t.Errorf("it waited for %s, and its line is %s long", waited, q.Delay(turns.Awaited))
		}
	})
}

func TestAQueryWhosePlaceARuleWaitsForHasNoRation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, began := spent(), time.Now()
		time.AfterFunc(time.Second/2, func() { q.Hurry() })
		task := q.Task(turns.OneOff)
		task.Yield()
		task.Stop()
		if waited := time.Since(began); waited != time.Second/2 {
			t.Errorf("it waited for %s", waited)
		}
	})
}
