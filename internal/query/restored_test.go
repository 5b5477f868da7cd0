package query_test

import (
	"errors"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/tools/testkit"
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

func TestAResentSampleOfTheLostTimeKeepsNoSeriesAbsent(t *testing.T) {
	const gone = `x{instance="a",k="2"} 2`
	for name, inBackup := range map[string]string{"known": keptSeries + "\n" + gone, "new": keptSeries} {
		t.Run(name, func(t *testing.T) {
			s := restoredScene(t, inBackup, 130)
			s.until(145)
			s.send(&sender{}, 105, gone)
			s.until(250)
			a, err := s.Ask(`sum(x)`, querytest.At(fromStart(245)))
			var symptom error
			if named := a.Certificate.Producers.Absent; err != nil || len(named) != 1 || named[0].State != "gap" {
				symptom = fmt.Errorf("the answer names %v (%v)", named, err)
			}
			testkit.KnownIssue(t, "a-repeat-after-a-restore-withholds", symptom)
			s.until(510)
			s.want(`sum(x)`, 505, "1")
		})
	}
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
			var symptom error
			if len(a.Value.(promql.Vector)) == 0 {
				symptom = errors.New("a marker hides the last saved sample")
			}
			if name == "fresh backup" {
				testkit.KnownIssue(t, "a-restore-made-up-a-marker", symptom)
			} else if symptom != nil {
				t.Error(symptom)
			}
		})
	}
}

// Had the lost time held a remote write of that name, the lookback would show it.
func TestAnAnswerWhoseLookbackReadsTheLostTimeWarns(t *testing.T) {
	s := restoredScene(t, keptSeries, 130)
	s.until(200)
	a, err := s.Ask(`sum(cron)`, querytest.At(fromStart(190)))
	if err != nil {
		t.Fatal(err)
	}
	if len(a.Warnings) == 0 {
		err = errors.New("the answer is clean and empty")
	}
	testkit.KnownIssue(t, "a-lost-remote-write-leaves-a-clean-lookback", err)
}
