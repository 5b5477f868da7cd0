package query_test

import (
	"slices"
	"testing"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

// These twins differ in whether something has ended. See twins_test.go.

// To name both would withhold every scale-down, for as long as an interval can be.
func TestARaisedIntervalIsCleanLikeARemovalUntilItsNextScrape(t *testing.T) {
	const scrape = "up{instance='a',job='j'} 1\nx{instance='a',job='j'} 1"
	before := stint{series: scrape, from: 5000, to: 100_000, every: 5000}
	markers := stint{series: "up{instance='a',job='j'} stale\nx{instance='a',job='j'} stale", from: 105_000, to: 105_000, every: 1}
	yetToCome := stint{series: scrape, from: 130_000, to: 400_000, every: 30_000, lost: turnsAfter(125_000)}
	s := twins(t, []stint{before, markers, yetToCome}, []stint{before, markers})
	s.until(125)
	s.want(`sum(x) or vector(0)`, 110, "0")
	s.want(`sum(x)`, 110, "0 series")
}

// To end both would make a clean zero of a queue that has stalled. A Prometheus states its count, which tells them apart.
func TestWithoutACountAMarkerThatARestoreHasLostIsNamedLikeAStalledQueue(t *testing.T) {
	const kept, gone = `x{instance="a",k="1"} 1`, `x{instance="a",k="2"} `
	stays := stint{series: kept, from: 5000, to: 100_000, every: 5000}
	marker := stint{series: gone + "stale", from: 105_000, to: 105_000, every: 1, lost: turn(105_000)}
	s := twins(t,
		[]stint{stays, {series: gone + "2", from: 5000, to: 100_000, every: 5000}, marker},
		[]stint{stays, {series: gone + "2", from: 5000, to: 500_000, every: 5000, lost: turnsAfter(100_000)}})
	s.ShardOf("a").Restored(fromStart(130))
	s.Jump(fromStart(130))
	s.senders["stays"] = &sender{series: kept, every: 5}
	s.until(250)
	s.wantNamed(`sum(x)`, 250, true)
	s.until(500)
	s.want(`sum(x)`, 500, "1")
}

// To keep both would page without end for every job that is dropped.
func TestAnAgentThatDiesBehindAProbersProxyEndsLikeADroppedJob(t *testing.T) {
	const agent = `up{instance="a",job="node"} 1`
	proxy := batch.Batch{Origin: 7}
	prober := stint{series: `up{instance="a",job="probe"} 1`, as: proxy, from: 5000, to: 500_000, every: 5000}
	s := twins(t,
		[]stint{prober, {series: agent, as: proxy, from: 6000, to: 500_000, every: 5000, lost: turnsAfter(100_000)}},
		[]stint{prober, {series: agent, as: proxy, from: 6000, to: 100_000, every: 5000}})
	s.wantNamed(`sum(up)`, 300, true)
	s.want(`sum(up)`, 500, "1")
}

// To end both would leave the sums over a failing Pushgateway clean.
func TestAnEndingInTheMillisecondOfAFailureIsNamedLikeAPushgatewaysSeries(t *testing.T) {
	const series = `x{instance="a"} `
	values := stint{series: series + "1", from: 5000, to: 55_000, every: 5000}
	marker := stint{series: series + "stale", from: 60_000, to: 60_000, every: 1}
	unreached := stint{series: series + "1", from: 60_000, to: 70_000, every: 5000, lost: turnsAfter(0)}
	s := twins(t, []stint{values, marker, unreached}, []stint{values, marker})
	for at := 60; at <= 65; at += 5 {
		s.pushUp(batch.Batch{}, at, "0")
		s.until(at + 5)
		s.MatchFailures()
	}
	s.wantNamed(`sum(x)`, 65, true)
}

func TestWithoutACountAMarkerThatARestoreHasLostSoonWithholdsNothing(t *testing.T) {
	const kept, gone = `x{instance="a",k="1"} 1`, `x{instance="a",k="2"} 2`
	for _, sequel := range []string{"ended", "backlog", "jittered backlog", "lost"} {
		t.Run(sequel, func(t *testing.T) {
			s := newScene(t, `sum(x)`).play(arrivals(t, []stint{{series: kept + "\n" + gone, from: 5000, to: 100_000, every: 5000}}))
			s.ShardOf("a").Restored(fromStart(130))
			s.Jump(fromStart(130))
			s.senders["stays"] = &sender{series: kept, every: 5}
			s.until(220)
			s.want(`sum(x)`, 215, `3; a gap {k="2"}`)
			stalled, want := &sender{series: gone, every: 5}, "1"
			if sequel != "ended" {
				s.senders["stalled"], want = stalled, "3"
			}
			for at := map[string]int{"backlog": 105, "jittered backlog": 106}[sequel]; 0 < at && at <= 221; at += 5 {
				s.send(stalled, at, gone)
			}
			s.until(500)
			s.want(`sum(x)`, 500, want)
			for at := 100; sequel != "ended" && at < 300; at++ {
				a, _ := s.Ask(`x{k="2"}`, querytest.At(fromStart(at)), querytest.MinCoverage(0))
				shown, named := len(a.Value.(promql.Vector)) > 0, a.Certificate.Producers.AbsentCount > 0
				if !shown || named && (at >= 225 || sequel != "lost") {
					t.Errorf("the answer for %d is %v, and names %v", at, a.Value, a.Certificate.Producers.Absent)
				}
			}
		})
	}
}

func TestARestoreEndsNoSeriesInTheTimeThatItLost(t *testing.T) {
	const kept = `x{instance="a",k="1"} 1`
	s := newScene(t).play(arrivals(t, []stint{{series: kept + "\nx{instance='a',k='2'} 2", from: 5000, to: 100_000, every: 5000}}))
	s.ShardOf("a").Restored(fromStart(130))
	s.Jump(fromStart(130))
	s.senders["stays"] = &sender{series: kept, every: 5}
	s.until(415)
	for at, want := range map[int]float64{120: 3, 250: 3, 410: 1} {
		a, err := s.Ask(`sum(x)`, querytest.At(fromStart(at)), querytest.MinCoverage(0))
		if v, _ := a.Value.(promql.Vector); len(v) != 1 || v[0].F != want || len(a.Warnings) == 0 {
			t.Errorf("the sum for %d is %v, with the warnings %q (%v)", at, v, a.Warnings, err)
		}
	}
}

// A target that keeps its labels at a new address moves its turn too, as a StatefulSet's pod does.
func TestARaisedIntervalIsCleanLikeAScaleDownBesideAMovedPod(t *testing.T) {
	of := func(instance, value string, from, to, every int64) stint {
		labels := "{instance='" + instance + "',job='j'} " + value
		return stint{series: "up" + labels + "\nx" + labels, from: from, to: to, every: every, as: batch.Batch{Producer: instance}, lost: turnsAfter(149_000)}
	}
	before := []stint{of("a", "1", 15_000, 105_000, 15_000), of("b", "1", 16_000, 106_000, 15_000),
		of("a", "stale", 120_000, 120_000, 1), of("b", "stale", 121_000, 121_000, 1)}
	raised := []stint{of("a", "1", 165_000, 400_000, 60_000), of("b", "1", 141_000, 400_000, 60_000)}
	moved := []stint{of("b", "1", 141_000, 400_000, 15_000)}
	s := twins(t, slices.Concat(before, raised), slices.Concat(before, moved))
	s.until(149)
	s.want(`sum(x)`, 145, "1")
}
