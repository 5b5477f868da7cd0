package capacity

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"vouch/internal/query/querytest"
	"vouch/internal/roster/quota"
	"vouch/internal/roster/rosterview"
	"vouch/internal/team"
	"vouch/internal/wire/batch"
)

func TestNewProducersAreChargedBeforeTheHeapShowsThem(t *testing.T) {
	const fit = 100
	rig := querytest.New(t, 1, querytest.Epoch)
	var keeper Keeper
	tickOf := func(server string, left int64) {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), countEvery*3/2)
			defer cancel()
			keeper.Run(ctx, Config{
				Pressing: func() int64 { return 0 }, HasBacklog: func() bool { return false },
				Name:    server,
				Rosters: func() []*rosterview.View { return []*rosterview.View{rig.Shards[0].Roster()} },
				Policy:  func() (*team.Policy, quota.Basis) { return new(team.Policy), quota.Basis{} },
				Excess:  func() int64 { return -left * producerBytes },
			})
		})
		rig.Limits.Quotas = keeper.Quotas()
		rig.Advance(time.Second)
	}
	flood := func() (saved int) {
		for pod := range 10 * fit {
			b := batch.Batch{Producer: fmt.Sprint(pod), Kind: batch.Push}
			series := querytest.Series(t, rig.Now(), 0, fmt.Sprintf(`x{instance="%d"} 1`, pod))[0]
			b.Samples.Add(series.Metric, series.Floats, nil)
			if v := rig.Send(&b); v.Outcome == batch.Saved && v.Refused == 0 {
				saved++
			} else if v.Outcome != batch.Busy {
				t.Fatalf("a server that is not full says %+v", v)
			}
		}
		return saved
	}
	tickOf("small", fit)
	tickOf("large", 100*fit)
	first := flood()
	if first < fit/4 || first > fit {
		t.Fatalf("%d are taken, where %d fit", first, fit)
	}
	rig.Checkpoint()
	rig.Restart()
	if again := flood(); again != first {
		t.Errorf("%d go on after a restart, of %d", again, first)
	}
	for range 4 {
		tickOf("small", 100*fit)
	}
	if keeper.Promised() != int64(first)*leavingBytes {
		t.Errorf("%d bytes are kept for %d to leave", keeper.Promised(), first)
	}
	if all := flood(); all != 10*fit {
		t.Errorf("only %d are taken once there is room", all)
	}
}
