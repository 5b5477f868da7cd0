package store

import (
	"testing"
	"time"

	"vouch/internal/storage/store/inventory"
)

func TestAReplicaThatOpensWaitsForTheNewestStepsAndNotForViewsThatAreLearnedMeanwhile(t *testing.T) {
	whole := inventory.ReplicaInfo{Serving: true, Filled: true}
	whole.Status.Summarized = 100
	for _, c := range []struct {
		summarized     int64
		warming, waits bool
	}{{85, false, true}, {100, true, true}, {100, false, false}} {
		own, opening := whole, comeback{underWay: true, opening: true}
		own.Status.Summarized, own.Status.Warming, own.Status.Backfilling = c.summarized, c.warming, true
		opening.review(own, whole, shortestReturn)
		if opening.underWay != c.waits {
			t.Errorf("%+v: under way is %t", c, opening.underWay)
		}
	}
}

func TestAReplicaIsBackOnceItHasTheSummariesToo(t *testing.T) {
	at := func(summarized int64, backfilling bool) inventory.ReplicaInfo {
		c := inventory.ReplicaInfo{Serving: true, Filled: true}
		c.Status.Summarized = summarized
		c.Status.Backfilling = backfilling
		return c
	}
	var c comeback
	var away inventory.ReplicaInfo
	whole := at(100, false)
	for _, step := range []struct {
		what       string
		second     time.Duration
		own, other inventory.ReplicaInfo
		underWay   bool
	}{
		{"it lags a step, and was never away", 1, at(85, false), whole, false},
		{"it lacks the log", 10, away, whole, true},
		{"it has yet to notice its gap", 11, whole, whole, true},
		{"it lacks the newest steps", 13, at(40, false), whole, true},
		{"it lacks older ones", 14, at(100, true), whole, true},
		{"it has them", 15, whole, whole, false},
		{"it is away again", 20, away, whole, true},
		{"its backfill never ends", 50, at(100, true), whole, false},
		{"it is away a third time", 60, away, whole, true},
		{"and so are the others", 61, away, away, false},
	} {
		c.review(step.own, step.other, step.second*time.Second)
		if c.underWay != step.underWay {
			t.Errorf("%s: under way is %t", step.what, c.underWay)
		}
	}
}
