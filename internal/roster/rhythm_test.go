package roster

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/wire/batch"
	"vouch/tools/testkit"
)

// pushJittered pushes a series at some turns, each off by up to a share of the interval, and returns the times of them all.
// A second roster starts from a checkpoint now and then, and must end up the same.
func pushJittered(t *testing.T, rng *rand.Rand, turns []int64, jitter int64, lost func(n int) bool) (s *pushedShard, times []int64) {
	s, restarted := newPushedShard(t), newPushedShard(t)
	for n, turn := range turns {
		times = append(times, turn+rng.Int64N(2*jitter+1)-jitter)
		if lost(n) {
			continue
		}
		for _, one := range []*pushedShard{s, restarted} {
			b := batch.Batch{Producer: "a", Kind: batch.Push}
			b.Samples.Add(labels.FromStrings("__name__", "x", "instance", "a"), []promql.FPoint{{T: times[n], F: 1}}, nil)
			one.until(times[n])
			one.admit(&b)
		}
		if rng.IntN(4) == 0 {
			restarted.restart()
		}
	}
	if !bytes.Equal(s.Checkpoint(), restarted.Checkpoint()) {
		t.Error("a roster that has restarted differs from one that has not")
	}
	return s, times
}

func evenTurns(from, interval int64, n int) (turns []int64) {
	for i := range int64(n) {
		turns = append(turns, from+(i+1)*interval)
	}
	return turns
}

// namedBetween reports whether the mirror has a gap between two samples.
func (s *pushedShard) namedBetween(before, after int64) bool {
	return slices.ContainsFunc(s.mirror.Roster().AppendCatalogs(nil)[0].Absences(), func(a *Absence) bool {
		return a.Overlaps(batch.Span{From: before, To: after - 1})
	})
}

func TestAPusherThatJittersIsNamedForItsLossesAndNothingElse(t *testing.T) {
	const settled = 30 // samples
	for _, interval := range []int64{1000, 5000, 15_000, 60_000} {
		for _, percent := range []int64{10, 15, 20, 24} {
			t.Run(fmt.Sprint(interval, " ms, ", percent, "%"), func(t *testing.T) {
				for seed := range uint64(3) {
					lost := func(n int) bool { return n > settled && n%17 == 0 || n == 52 }
					s, times := pushJittered(t, rand.New(rand.NewPCG(seed, 0)), evenTurns(start, interval, 130), interval*percent/100, lost)
					for n := settled; n < len(times)-1; n++ {
						if want := lost(n) || lost(n+1); lost(n) && !s.namedBetween(times[n-1], times[n+1]) || !want && s.namedBetween(times[n], times[n+1]) {
							t.Errorf("seed %d: sample %d is judged wrongly; lost is %v", seed, n, lost(n))
						}
					}
				}
			})
		}
	}
}

func TestAPusherThatJittersAndSlowsDownIsNotNamedForGood(t *testing.T) {
	for _, slower := range []int64{7500, 10_000, 15_000} {
		turns := evenTurns(start, 5000, 50)
		turns = append(turns, evenTurns(turns[49], slower, 50)...)
		s, times := pushJittered(t, rand.New(rand.NewPCG(1, 0)), turns, 600, func(int) bool { return false })
		if s.namedBetween(times[0], times[len(times)-1]) {
			t.Errorf("a new interval of %d ms has left a gap", slower)
		}
	}
}

func TestAPusherThatJittersAndSlowsDownByAHalfIsNeverNamedForGood(t *testing.T) {
	const runs = 10
	named := 0
	for seed := range uint64(runs) {
		turns := evenTurns(start, 5000, 50)
		turns = append(turns, evenTurns(turns[49], 7500, 50)...)
		s, times := pushJittered(t, rand.New(rand.NewPCG(seed, 0)), turns, 600, func(int) bool { return false })
		named += int(bit(s.namedBetween(times[0], times[len(times)-1])))
	}
	var symptom error
	if named > 0 {
		symptom = fmt.Errorf("%d runs of %d have left a gap", named, runs)
	}
	testkit.KnownIssue(t, "a-jittery-pusher-that-slows-by-a-half", symptom)
}

func TestAPunctualPusherThatLosesMuchIsNotTakenToJitter(t *testing.T) {
	for seed := range uint64(120) {
		rng, turns := rand.New(rand.NewPCG(seed, 0)), evenTurns(start, 5000, 100)
		turns[1] += 1000 // It gets a rhythm.
		lost := make([]bool, len(turns))
		for n := 8; n < len(turns)-1; n++ {
			lost[n] = !lost[n-1] && rng.IntN(4) == 0
		}
		s, times := pushJittered(t, rng, turns, 0, func(n int) bool { return lost[n] })
		for n := range lost {
			if lost[n] && !s.namedBetween(times[n-1], times[n+1]) {
				t.Errorf("seed %d: the loss of sample %d is clean", seed, n)
			}
		}
	}
}

// afterJitter pushes a series that jitters around an interval of 15 s, and then keeps some gaps. It returns the times of those samples.
func afterJitter(t *testing.T, gaps []int64, beforeEach func(*pushedShard)) (s *pushedShard, times []int64) {
	turns := evenTurns(start, 15_000, 40)
	for n := range turns {
		turns[n] += []int64{0, 900, -700, 400, -900, 700}[n%6]
	}
	s, _ = pushJittered(t, rand.New(rand.NewPCG(0, 0)), turns, 0, func(int) bool { return false })
	at := turns[len(turns)-1]
	for _, gap := range gaps {
		at += gap
		b := batch.Batch{Producer: "a", Kind: batch.Push}
		b.Samples.Add(labels.FromStrings("__name__", "x", "instance", "a"), []promql.FPoint{{T: at, F: 1}}, nil)
		s.until(at)
		beforeEach(s)
		s.admit(&b)
		times = append(times, at)
	}
	return s, times
}

func TestAPusherThatJittersIsNotAbsentAfterMakingUpForALateSample(t *testing.T) {
	afterJitter(t, []int64{14_700, 24_500, 5000, 16_000, 15_000}, func(s *pushedShard) {
		if state := s.producers[0].state; state != Live {
			t.Errorf("at %d ms its state is %v", s.clock-start, state)
		}
	})
}

func TestALossJustAfterAJitteryPusherWasLateIsNamed(t *testing.T) {
	s, times := afterJitter(t, []int64{14_700, 19_500, 26_000, 15_000, 15_600, 14_400, 15_000}, func(*pushedShard) {})
	if !s.namedBetween(times[1], times[2]) {
		t.Error("the loss is clean")
	}
}
