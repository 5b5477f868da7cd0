package query_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// throughRelays gives each of an agent's pushes to two relays, which keep their order and add a delay of up to so many milliseconds each.
func throughRelays(rng *rand.Rand, instance string, delays [2]int64, agents ...agent) (all []arrival) {
	for n, delay := range delays {
		for i := range agents {
			agents[i].addresses = byWayOf(fmt.Sprint("relay-", n))
		}
		var last int64
		for _, push := range pushesOf(instance, agents...) {
			last = max(last, push.at+delay/2+rng.Int64N(delay/2))
			all = append(all, arrival{last, push.encoded})
		}
	}
	slices.SortStableFunc(all, func(a, b arrival) int { return cmp.Compare(a.at, b.at) })
	return all
}

// The counter is reset at 200 s. Some scrapes are a little late, and the agent restarts with another schedule.
func TestOneAgentThroughTwoRelaysIsNoConflict(t *testing.T) {
	resets := func(at int64) (_, _ float64) { return 10, float64(at % 200_000) }
	late := func(turn int64) int64 { return map[int64]int64{11: 40, 12: 3, 25: 700}[turn] }
	for seed, delays := range [][2]int64{{2, 100}, {2000, 2000}, {100, 15_000}, {100, 50_000}} {
		for _, instance := range []string{localhost, "db-1:9100"} {
			for _, noUp := range []bool{false, true} {
				t.Run(fmt.Sprint(delays, instance, noUp), func(t *testing.T) {
					first := agent{exporter: resets, from: 10_000, to: 300_000, every: 10_000, late: late, suffix: "_total", noUp: noUp}
					second := first
					second.from, second.to = 313_000, 600_000
					pushes := throughRelays(rand.New(rand.NewPCG(uint64(seed), 0)), instance, delays, first, second)
					s := newScene(t).play(slices.DeleteFunc(pushes, func(push arrival) bool { return push.at > 595_000 }))
					s.wantConflict(`sum(last_over_time({job="node"}[1h]))`, 580, 580, false)
					s.want(`sum(load)`, 580, "10")
				})
			}
		}
	}
}

func TestClonesWithTheSameTimesAreAConflictHoweverLateOneIs(t *testing.T) {
	for _, delay := range []int64{0, 4000, 25_000} {
		for _, instance := range []string{localhost, "node-exporter:9100"} {
			t.Run(fmt.Sprint(delay, instance), func(t *testing.T) {
				a := agent{exporter: upFor(1), from: 10_000, to: 300_000, every: 10_000, addresses: byWayOf("a")}
				b := agent{exporter: upFor(9), from: 60_000, to: 270_000, every: 10_000, addresses: byWayOf("b"), reads: delay}
				newScene(t).play(pushesOf(instance, a, b)).wantConflict(`sum(load)`, 60, 270, true)
			})
		}
	}
}
