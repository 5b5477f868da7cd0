package query_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"vouch/internal/query/querytest"
)

var twoQueues = []string{`x{instance="a",queue="0"} 1`, `x{instance="a",queue="1"} 1`}

// sendQueues sends both series at every turn of 5 s up to a time.
func (s *scene) sendQueues(until int) {
	s.senders["both"] = &sender{series: twoQueues[0] + "\n" + twoQueues[1], every: 5}
	s.until(until)
	clear(s.senders)
}

// restoreAt takes the present state for a backup, and restores it at a later time.
func (s *scene) restoreAt(at int) {
	s.ShardOf("a").Restored(fromStart(at))
	s.Jump(fromStart(at))
}

// One series then resumes at the turn at which the other stops, which elsewhere is the sign of a changed label.
func TestAStepOfLostTimeIsShownOnlyOnceAllItsSamplesAreSentAgain(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(seed, 0))
			s := newScene(t, `sum(x)`)
			backup := []int{20, 100}[seed%2] // before and after they have shown that they are steady
			s.sendQueues(backup)
			s.restoreAt(backup + 62)
			s.sendQueues(backup + 80)
			resent := map[int]int{}
			for _, n := range rng.Perm(24)[:12] {
				at := backup + 5 + n/2*5
				s.send(new(sender), at, twoQueues[n%2])
				resent[at]++
			}
			s.Restart()
			for at := backup + 5; at <= backup+60; at += 5 {
				_, err := s.Ask(`sum(x)`, querytest.At(fromStart(at)))
				if shown := err == nil; shown != (resent[at] == 2) {
					t.Errorf("the step of %d has %d of its 2 samples, and whether it is shown is %t", at, resent[at], shown)
				}
			}
		})
	}
}

func TestAQueueThatStallsWhereAnotherResumesAfterARestoreIsNotExcused(t *testing.T) {
	s := newScene(t, `sum(x)`)
	s.sendQueues(100)
	s.restoreAt(132)
	s.send(new(sender), 120, twoQueues[1])
	s.send(new(sender), 125, twoQueues[1])
	s.send(new(sender), 130, twoQueues[0])
	s.senders["first"] = &sender{series: twoQueues[0], every: 5}
	s.until(180)
	s.want(`sum(x)`, 175, `incomplete; a absent {queue="1"}`)
}

func TestALabelThatChangedBeforeTheBackupStaysExcused(t *testing.T) {
	s := newScene(t, `sum(x)`)
	s.senders["a"] = &sender{series: twoQueues[0], every: 5}
	s.until(70)
	s.senders["a"].series = twoQueues[1]
	s.until(100)
	s.restoreAt(132)
	s.until(160)
	s.want(`sum(x)`, 90, `2; a absent {queue="0"}`)
	s.want(`sum(x)`, 120, `incomplete; a absent`)
	s.want(`sum(x)`, 155, `2; a absent {queue="0"}`)
}

// Only its timestamp says which turn a sample is for, and a punctual sender's are a little off too.
func TestAnExtraSampleAtALostTurnMakesThatGoodLikeTheTurnsOwn(t *testing.T) {
	lost := func(at int64) bool { return at > 100_000 && at < 135_000 }
	extra := arrivals(t, []stint{{from: 105_000, to: 150_000, every: 5000, lost: lost}, once(119_755)})
	own := arrivals(t, []stint{{from: 105_000, to: 150_000, every: 5000, moved: map[int64]int64{120_000: 119_755},
		lost: func(at int64) bool { return lost(at) && at != 120_000 }}})
	wantTwins(t, extra, own)

	s := sendAll(t, arrivals(t, []stint{{from: 5000, to: 100_000, every: 5000}}))
	s.restoreAt(132)
	s.sendInTurn(extra)
	s.want(`sum(x)`, 115, "incomplete; a gap")
	s.want(`sum(x)`, 120, "1")
	s.want(`sum(x)`, 125, "incomplete; a gap")
	if a, _ := s.Ask(`sum(x)`, querytest.At(fromStart(120))); len(a.Warnings) == 0 {
		t.Error("the answer is clean")
	}
}
