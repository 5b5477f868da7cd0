package shard_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"vouch/internal/promql/engine"
	"vouch/internal/roster"
	"vouch/internal/roster/quota"
	"vouch/internal/wire/batch"
)

var adminsSelectors = []string{`x`, `up`, `{job="a"}`, `{job="b"}`, `{job=~".+"}`}

// A restlessAdmin keeps dropping, limiting and deleting series, on a server that is short of memory.
type restlessAdmin struct {
	rng    *rand.Rand
	quotas []quota.Quota
}

func (a *restlessAdmin) act(t *testing.T, r *replica, now int64) {
	selector := adminsSelectors[a.rng.IntN(len(adminsSelectors))]
	if a.rng.IntN(40) == 0 {
		a.quotas = []quota.Quota{{Kind: quota.Kind(a.rng.IntN(3)), Selector: selector, Room: a.rng.IntN(2), Why: "no room"}}[:a.rng.IntN(2)]
	}
	limits := roster.DefaultLimits()
	limits.Pressure = roster.PressureHigh
	limits.Quotas = quota.Encode(quota.Basis{}, a.quotas)
	r.Begin(r.Position()+1, now)
	r.Tick(limits, false)
	if a.rng.IntN(60) == 0 {
		must(0, r.Delete(must(engine.ParseSelector(selector)), batch.Span{From: batch.Never, To: batch.Forever}))
	}
	must(0, r.Publish())
	a.checkDrop(t, r)
}

func (a *restlessAdmin) checkDrop(t *testing.T, r *replica) {
	if len(a.quotas) == 0 || a.quotas[0].Kind != quota.Drop {
		return
	}
	dropped := must(engine.ParseSelector(a.quotas[0].Selector))
	for _, c := range r.Roster().AppendCatalogs(nil) {
		for i, series := range c.Names().All() {
			if c.IsActive(i) && engine.Matches(dropped, series) {
				t.Fatalf("at position %d, %s is active though %s is dropped", r.Position(), series, dropped)
			}
		}
	}
}

func TestReplicasAgreeOnQuotasDropsAndDeletionsWheneverTheyRestart(t *testing.T) {
	const first = 30 // In this log, a failing scrape revives a dropped series.
	for seed := uint64(first); seed <= first+*untidyLogs/5; seed++ {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			play := func(restartEvery int) []string {
				r, admin := openReplica(t), restlessAdmin{rng: rand.New(rand.NewPCG(seed, 1))}
				return playUntidyLog(t, seed, r, func(record int) {
					admin.act(t, r, start+int64(record)*2000)
					if record%restartEvery == restartEvery-1 {
						r.restart(t)
					}
				})
			}
			restarted := play(37)
			for i, steady := range play(math.MaxInt) {
				if steady != restarted[i] {
					t.Fatalf("a replica that restarts has\n%s, and one that does not\n%s", restarted[i], steady)
				}
			}
		})
	}
}
