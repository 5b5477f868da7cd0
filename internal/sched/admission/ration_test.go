package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"vouch/internal/sched/pause"
	"vouch/internal/sched/turns"
)

// A sleep stands for computing, so a bubble counts exactly what each kind of work has had.
func TestReadersLeaveABacklogItsCoresHoweverManyTheyAre(t *testing.T) {
	const cores, long, piece = 4, 10 * time.Second, 2 * time.Millisecond
	for _, readers := range []int{4, 400} {
		synctest.Test(t, func(t *testing.T) {
			q, g := turns.New(cores, cores, nil), NewGate(cores)
			g.GoBy(q.Rations())
			ctx, cancel := context.WithCancel(t.Context())
			var all sync.WaitGroup
			all.Go(func() {
				for pause.For(ctx, 50*time.Millisecond) {
					q.Rations().Tighten()
				}
			})
			time.Sleep(2 * time.Second)
			var queries, mends, rounds, rules atomic.Int64
			compute := func(had *atomic.Int64) {
				time.Sleep(piece)
				had.Add(int64(piece))
			}
			inTurns := func(class turns.Class, had *atomic.Int64) {
				task := q.Task(class).Within(ctx)
				defer task.Stop()
				for task.Yield(); ctx.Err() == nil; task.Yield() {
					compute(had)
				}
			}
			for range readers {
				all.Go(func() { inTurns(turns.Awaited, &mends) })
				all.Go(func() {
					for pause.For(ctx, 100*time.Millisecond) {
						if pass, err := g.Enter(ctx, Refresh, 0); err == nil {
							compute(&queries)
							pass.Leave()
						}
					}
				})
			}
			all.Go(func() { inTurns(turns.Repairs, &rounds) })
			all.Go(func() { inTurns(turns.Alerts, &rules) })
			time.Sleep(long)
			cancel()
			all.Wait()
			if people := time.Duration(queries.Load() + mends.Load()); people > cores*long/100 || queries.Load() == 0 || mends.Load() == 0 {
				t.Errorf("the queries of %d readers had %s, and their mends %s", readers, time.Duration(queries.Load()), time.Duration(mends.Load()))
			}
			if had := time.Duration(rounds.Load()); had < cores*long/40 || had > cores*long/25 {
				t.Errorf("rounds had %s", had)
			}
			if had := time.Duration(rules.Load()); had < long*95/100 {
				t.Errorf("beside %d readers, a rule had only %s of %s", readers, had, long)
			}
			time.Sleep(crowdedWait) // The timers run out.
		})
	}
}
