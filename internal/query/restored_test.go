package query_test

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query"
	"vouch/internal/query/querytest"
)

const keptSeries = `x{instance="a",k="1"} 1`

// restoredScene has a backup of some series at 100 s. Only keptSeries goes on after the restore.
func restoredScene(t *testing.T, series string, at int) *scene {
	s := newScene(t).play(arrivals(t, []stint{{series: series, from: 5000, to: 100_000, every: 5000}}))
	s.ShardOf("a").Restored(fromStart(at))
	s.Jump(fromStart(at))
	s.senders["stays"] = &sender{series: keptSeries, every: 5}
	return s
}

const goneSeries = `x{instance="a",k="2"} 2`

func TestAResentSampleOfTheLostTimeKeepsNoSeriesAbsent(t *testing.T) {
	for name, c := range map[string]struct {
		inBackup string
		resent   []int
		want     string
	}{
		"known": {keptSeries + "\n" + goneSeries, []int{105}, `3; a gap {k="2"}`},
		"new":   {keptSeries, []int{105, 110}, `3; a gap {k="2"}`},
		// As without a restore. See TestASeriesThatStopsAfterOneSampleIsNamedAndShownLikeASlowOne.
		"one sample": {keptSeries, []int{105}, `3; a absent {k="2"}`},
	} {
		t.Run(name, func(t *testing.T) {
			s := restoredScene(t, c.inBackup, 130)
			s.until(145)
			for _, at := range c.resent {
				s.send(&sender{}, at, goneSeries)
			}
			s.until(250)
			s.want(`sum(x)`, 245, c.want)
			s.until(510)
			s.want(`sum(x)`, 505, "1")
		})
	}
}

func TestASeriesIsAwaitedAfterARestoreWhileItsBacklogKeepsComing(t *testing.T) {
	s := restoredScene(t, keptSeries+"\n"+goneSeries, 130)
	for i := range 5 {
		s.until(145 + 40*i)
		s.send(&sender{}, 105+5*i, goneSeries)
		s.until(180 + 40*i)
		s.want(`sum(x)`, 175+40*i, `incomplete; a absent {k="2"}`)
	}
}

// In the time that the restore has lost, one pusher replaced a series by another. The other began that beside it, and the first one's queue stalled.
func TestASeriesThatWasReplacedInTheLostTimeCountsLikeOneWhoseQueueHasStalled(t *testing.T) {
	successor := stint{series: keptSeries, from: 105_000, to: 125_000, every: 5000, lost: turnsAfter(0)}
	marker := stint{series: `x{instance="a",k="2"} stale`, from: 105_000, to: 105_000, every: 1, lost: turn(105_000)}
	s := twins(t,
		[]stint{{series: goneSeries, from: 5000, to: 100_000, every: 5000}, marker, successor},
		[]stint{{series: goneSeries, from: 5000, to: 500_000, every: 5000, lost: turnsAfter(100_000)}, successor})
	s.ShardOf("a").Restored(fromStart(130))
	s.Jump(fromStart(130))
	s.senders["successor"] = &sender{series: keptSeries, every: 5}
	s.until(255)
	s.want(`sum(x)`, 250, `3; a gap {k="2"}`)
	s.until(510)
	s.want(`sum(x)`, 505, "1")
}

func TestALateSampleBetweenTurnsMakesGoodNoneThatARestoreHasLost(t *testing.T) {
	for extra := 101; extra < 130; extra++ {
		t.Run(strconv.Itoa(extra), func(t *testing.T) {
			s := restoredScene(t, keptSeries, 130)
			s.until(150)
			s.send(&sender{}, extra, keptSeries)
			s.until(160)
			for at := 105; at < 130; at += 5 {
				s.wantNamed(`sum(count_over_time(x[1ms]))`, at, at != extra)
			}
		})
	}
}

func TestARestoreHidesNoSavedSample(t *testing.T) {
	for name, at := range map[string]int{"fresh backup": 130, "older backup": 410, "old backup": 4000} {
		t.Run(name, func(t *testing.T) {
			s := restoredScene(t, keptSeries+"\nx{instance='a',k='2'} 2", at)
			s.until(at + 120)
			a, err := s.Ask(`x{k="2"}`, querytest.At(fromStart(at+110)), querytest.MinCoverage(0), func(r *query.Request) { r.Lookback = 2 * time.Hour })
			if err != nil {
				t.Fatal(err)
			}
			if len(a.Value.(promql.Vector)) == 0 {
				t.Error("a marker hides the last saved sample")
			}
		})
	}
}

// Had the lost time held a remote write of that name, the lookback would show it. A range shows only what lies in it.
func TestAnAnswerWhoseLookbackReadsTheLostTimeWarns(t *testing.T) {
	s := restoredScene(t, keptSeries, 130)
	s.until(800)
	f := func(expr string, at int, want bool) {
		t.Helper()
		if a, err := s.Ask(expr, querytest.At(fromStart(at))); err != nil || len(a.Warnings) > 0 != want {
			t.Errorf("%s at %d has the warnings %q (%v)", expr, at, a.Warnings, err)
		}
	}
	f(`sum(cron)`, 190, true)
	f(`sum(cron)`, 429, true)
	f(`sum(cron)`, 440, false)
	f(`sum(cron offset 5m)`, 729, true)
	f(`max_over_time(sum(cron)[1m:10s])`, 480, true)
	f(`sum(last_over_time(cron[1m]))`, 180, true)
	f(`sum(last_over_time(cron[1m]))`, 200, false)
}

// Series stop, stall or go on around a restore. Whatever the roster guesses, an answer has just the saved samples, and is not clean if the lost ones would have changed it.
func TestNoGuessAfterARestoreChangesAValue(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(seed, 0))
			const backup, every, count = 100, 5, 6
			restore := backup + every*(2+rng.IntN(70))
			name := func(k int) string { return fmt.Sprintf(`x{instance="a",k="%d"} %d`, k, 1<<k) }
			var inBackup []string
			var first, last, back [count]int // back is when its queue is heard again
			for k := range count {
				first[k] = []int{every, every, every, backup + every}[rng.IntN(4)]
				last[k] = []int{backup + every, restore - every, restore + 600}[rng.IntN(3)]
				back[k] = restore + every*[]int{0, 0, 20, 40}[rng.IntN(4)]
				if k == 0 {
					first[k], last[k], back[k] = every, restore+600, restore
				}
				if first[k] <= backup {
					inBackup = append(inBackup, name(k))
				}
			}
			s := restoredScene(t, strings.Join(inBackup, "\n"), restore)
			delete(s.senders, "stays")
			for now := restore + every; now <= restore+420; now += every {
				s.until(now)
				saved, sent := 0, 0 // the sums at the time asked
				at := now - 20
				for k := range count {
					if back[k] < now && now <= last[k] {
						s.send(&sender{}, now, name(k))
					}
					isLive := at <= last[k]
					if isLive && back[k] < at || first[k] <= backup && at < backup+300 {
						saved += 1 << k
					}
					if first[k] <= at && at < last[k]+300 {
						sent += 1 << k
					}
				}
				a, err := s.Ask(`sum(x) or vector(0)`, querytest.At(fromStart(at)), querytest.MinCoverage(0), func(r *query.Request) { r.MaxStaleness = time.Hour })
				if err != nil {
					t.Fatal(err)
				}
				if got := a.Value.(promql.Vector)[0]; got.T == fromStart(at) && (got.F != float64(saved) || saved != sent && len(a.Warnings) == 0) {
					t.Fatalf("restored at %d, the sum for %d is %v with the warnings %q; saved %d, sent %d", restore, at, got.F, a.Warnings, saved, sent)
				}
			}
		})
	}
}
