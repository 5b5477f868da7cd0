package query_test

import "testing"

// The sender's turns move at 40 s, its counter is reset at 60 s, and it sends nothing from 90 s to 190 s.
func TestALongGapLeavesAnEarlierResetClean(t *testing.T) {
	restarts := func(at int64) (_, _ float64) {
		if at > 60_000 {
			at -= 60_000
		}
		return 10, float64(at)
	}
	pushes := func(from, to int64) agent {
		return agent{exporter: restarts, from: from, to: to, every: 2000, addresses: byWayOf("10.0.0.1"), suffix: "_total"}
	}
	const increase = `sum(increase(requests_total[12s]))`
	s := newScene(t).play(pushesOf("a", pushes(2100, 38_100), pushes(40_900, 90_900)))
	s.wantNamed(increase, 62, false)
	s.play(pushesOf("a", pushes(190_900, 210_900)))
	s.knownToBeNamed("a-long-gap-makes-an-old-reset-a-conflict", increase, 62)
}
