package query_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/sched/exact"
)

// A sleeper is a rule on the depot "a", which has two of the eight hosts.
type sleeper struct {
	*querytest.Rig
	t     *testing.T
	watch *query.Watch
	vigil *query.Vigil
}

const (
	sleepersRule = `sum(count_over_time(x{depot="a"}[1m]))`
	awaitedStep  = epoch + 15_000
)

func newSleeper(t *testing.T) *sleeper {
	s := &sleeper{Rig: querytest.New(t, 1, epoch), t: t}
	for at := epoch - minute; at <= epoch; at += 15_000 {
		s.scrape(at, 0, 8)
	}
	s.Declare(plan.Query{Expr: sleepersRule, Range: time.Hour})
	var err error
	if s.watch, err = s.Engine.Watch(s.Readers(), sleepersRule); err != nil {
		t.Fatal(err)
	}
	s.vigil = s.watch.Vigil()
	return s
}

func (s *sleeper) scrape(at int64, first, end int) {
	for host := first; host < end; host++ {
		s.Push(querytest.Series(s.t, at, 0, fmt.Sprintf(`x{instance="h%d",depot="%c"} 1`, host, 'a'+host/2))...)
	}
}

// wakes returns the cut at which the rule would be asked now, or nil.
func (s *sleeper) wakes() []uint64 {
	if !s.vigil.Arrive(s.Readers(), awaitedStep) {
		return nil
	}
	return s.vigil.Computed(s.Readers(), awaitedStep)
}

// decide asks once, with no writer to help, and returns the number of samples that the rule has seen.
func (s *sleeper) decide(cut []uint64) float64 {
	s.t.Helper()
	s.WhileWaiting = func() { s.t.Error("the rule has had to wait") }
	s.watch.CutAt(awaitedStep, cut)
	answer, err := s.Ask(sleepersRule, querytest.At(awaitedStep), querytest.From(certificate.Summary), func(r *query.Request) { r.Watch, r.Class = s.watch, exact.Alert })
	if err != nil || answer.Certificate.Watermark < certificate.Seconds(awaitedStep) {
		s.t.Fatalf("it is complete up to %v (%v)", answer.Certificate.Watermark, err)
	}
	for _, samples := range querytest.Flatten(answer.Value) {
		return samples
	}
	return 0
}

func TestARuleSleepsUntilItsStepIsThereAndCutsWhereThatWasComputed(t *testing.T) {
	s := newSleeper(t)
	s.Advance(16 * time.Second)
	s.scrape(awaitedStep, 0, 8)
	if s.wakes() != nil {
		t.Fatal("it wakes before its step has been computed")
	}
	s.Backfill()
	s.scrape(awaitedStep-20_000, 0, 1) // This is for a recheck.
	cut := s.wakes()
	if cut == nil {
		t.Fatal("it sleeps on")
	} else if samples := s.decide(cut); samples != 8 {
		t.Errorf("it has seen %v samples, want 8", samples)
	}
}

func TestARuleThatLooksAMomentLateMendsNoBacklog(t *testing.T) {
	s := newSleeper(t)
	s.Advance(16 * time.Second)
	s.scrape(awaitedStep, 0, 8)
	s.Backfill()
	s.scrape(awaitedStep-20_000, 0, 2)
	if samples, mended := s.decide(s.wakes()), s.Shards[0].Summaries().Counts().Mended; samples != 8 || mended > 0 {
		t.Errorf("it has seen %v samples, and mended %d hosts", samples, mended)
	}
}

func TestARuleLeavesACutAtWhichItsStepIsIncomplete(t *testing.T) {
	s := newSleeper(t)
	s.Advance(16 * time.Second)
	early := query.PositionsOf(s.Readers())
	s.scrape(awaitedStep, 0, 8)
	s.Backfill()
	if samples := s.decide(early); samples != 8 {
		t.Errorf("it has seen %v samples, want 8", samples)
	}
}

func TestARuleWhoseHostsAreLateSleepsUntilTheWriterHasSeenThem(t *testing.T) {
	s := newSleeper(t)
	s.Advance(16 * time.Second)
	s.scrape(awaitedStep, 2, 8)
	s.Advance(4 * time.Second)
	s.Backfill()
	if stepped := s.Readers()[0].Stepped(); stepped.Through < awaitedStep || stepped.Whole >= awaitedStep {
		t.Fatalf("without the depot's hosts, the writer has come to %+v", stepped)
	}
	s.scrape(awaitedStep, 0, 2)
	if s.wakes() != nil {
		t.Fatal("it wakes though its view has been held back")
	}
	s.Backfill()
	if cut := s.wakes(); cut == nil {
		t.Fatal("it sleeps on")
	} else if samples := s.decide(cut); samples != 8 {
		t.Errorf("it has seen %v samples, want 8", samples)
	}
}

func TestARuleWakesInTheEndThoughTheWriterSaysNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSleeper(t)
		s.Advance(16 * time.Second)
		s.scrape(awaitedStep, 0, 8)
		for began := time.Now(); s.wakes() == nil; time.Sleep(time.Second) {
			if time.Since(began) > 15*time.Second {
				t.Fatal("it sleeps on")
			}
		}
	})
}
