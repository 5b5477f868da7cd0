package query_test

// Each of these is the core of a failure that the simulation found.

import (
	"fmt"
	"testing"
	"time"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

// restore has the shards take all that came after their present position to be lost.
func (s *scene) restore() {
	for _, shard := range s.Shards {
		shard.Restored(s.Now())
	}
}

func TestASampleOffItsScheduleDoesNotMakeGoodWhatARestoreLost(t *testing.T) {
	s := newScene(t)
	own := &sender{series: `x{instance="a"} 1`, every: 5, scrapes: true, stream: 1}
	s.senders["own"] = own
	s.until(60)
	delete(s.senders, "own")
	s.until(68) // Its clock is set back, and its sample of 62 is lost.
	s.restore()
	s.send(own, 67, own.series)
	s.until(72)
	s.send(own, 72, own.series)
	s.want(`count_over_time(x[20s])`, 72, "4; a gap")
}

func TestAGapIsTheSameInWhateverOrderItsSamplesCome(t *testing.T) {
	for name, times := range map[string][]int{"in order": {120, 142}, "late": {142, 120}} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			by := &sender{series: `x{instance="a"} 1`, every: 15}
			s.senders["a"] = by
			s.until(60)
			delete(s.senders, "a")
			s.until(142)
			for _, at := range times {
				s.send(by, at, by.series)
			}
			s.want(`sum(x)`, 140, "1")
		})
	}
}

func TestALastSampleFromBeforeAFreezeDoesNotVouchForIt(t *testing.T) {
	s := newScene(t)
	own := &sender{series: `x{instance="a"} 1`, every: 15, scrapes: true, stream: 1}
	s.senders["own"] = own
	s.until(60)
	delete(s.senders, "own")
	s.until(1100)
	s.send(own, 75, own.series)
	s.until(1105)
	s.send(own, 1105, "")
	s.want(`sum(x) or vector(0)`, 600, "incomplete; a down")
	s.senders["own"] = own
	s.until(1125)
	s.want(`sum(x) or vector(0)`, 600, "incomplete; a gap")
}

func TestABacklogThatIsTooOldIsNamedThoughItsSeriesHasGoneOn(t *testing.T) {
	s := newScene(t)
	s.Limits.Late = time.Minute
	own := &sender{series: `x{instance="a"} 1`, scrapes: true, stream: 1}
	s.until(10)
	s.send(own, 10, own.series)
	s.until(100)
	s.send(&sender{}, 95, own.series)
	if s.send(own, 25, own.series) != 1 {
		t.Fatal("it was taken")
	}
	s.send(own, 100, own.series)
	s.want(`count_over_time(x[1m])`, 30, "incomplete; a limited")
}

func TestAProducerWhoseSeriesAreAllOverdueHoldsNoWatermark(t *testing.T) {
	s := newScene(t)
	s.senders["b"] = &sender{series: `x{instance="b"} 1`, every: 5}
	by := &sender{}
	s.until(40)
	s.send(by, 2, `x{instance="a"} 1`)
	s.send(by, 40, "x{instance='a'} 1\ny{instance='a'} 1")
	s.until(82)
	s.send(by, 47, `x{instance="a"} 1`) // Its interval was 38 s, and is now 7 s.
	s.until(200)
	s.want(`sum(x)`, 200, "incomplete; a absent")
}

func TestASeriesThatHasEndedStillCoversTheStepsThatItFed(t *testing.T) {
	s := newScene(t)
	b := &sender{series: `x{instance="b",version="1"} 2`, every: 5, stream: 1}
	s.senders["a"], s.senders["b"] = &sender{series: `x{instance="a",version="1"} 1`, every: 5}, b
	s.until(60)
	delete(s.senders, "a")
	s.until(120)
	b.series = `x{instance="b",version="2"} 2`
	s.until(150)
	for at, withheld := range map[int]int{100: 0, 140: 1} {
		if a, err := s.Ask(`sum by (version) (x)`, querytest.At(fromStart(at))); err != nil || a.Certificate.WithheldCount != withheld {
			t.Errorf("at %d: %+v, %v", at, a.Certificate.Withheld, err)
		}
	}
}

func TestNoStepIsCleanBetweenTwoRefusalsOfAJobThatWasNeverTaken(t *testing.T) {
	s := newScene(t)
	s.Limits.MaxSeries = 1
	s.senders["quick"] = &sender{series: `x{instance="a",job="quick"} 1`, every: 5}
	s.until(30)
	s.senders["slow"] = &sender{series: `x{instance="a",job="slow"} 1`, every: 20}
	s.until(240)
	delete(s.senders, "slow")
	s.until(600)
	for _, at := range []int{55, 235, 535} {
		s.want(`sum(x)`, at, `incomplete; a limited {job="slow"}`)
	}
	s.want(`sum(x)`, 545, "1")
}

func TestAnAbsentProducersSeriesAreCompleteEachAsFarAsItCame(t *testing.T) {
	s := newScene(t)
	a := &sender{series: "x{instance='a'} 1\ny{instance='a'} 1", every: 5}
	s.senders["a"] = a
	s.until(60)
	a.series = `x{instance="a"} 1`
	s.until(70)
	delete(s.senders, "a")
	s.until(100)
	s.want(`sum(x)`, 70, "1")
	s.want(`sum(y)`, 70, "incomplete; a absent")
}

func TestACollectorThatNeverSealedWithholdsNoEarlierStep(t *testing.T) {
	s := newScene(t)
	s.senders["own"] = &sender{series: `x{instance="a"} 1`, every: 5, scrapes: true, stream: 1}
	s.until(60)
	delete(s.senders, "own")
	s.until(100)
	spooled := &batch.Batch{Producer: "a", Kind: batch.Resend, Stream: 3}
	for _, series := range querytest.Series(t, fromStart(90), 0, `x{instance="a"} 1`) {
		spooled.Samples.Add(series.Metric, series.Floats, nil)
	}
	s.Send(spooled)
	s.until(110)
	s.want(`sum(x)`, 50, "1")
	s.want(`sum(x)`, 80, "incomplete; a absent")
}

func TestAResourceIsNotTheCollectorThatHasItsNumber(t *testing.T) {
	s := newScene(t)
	s.senders["sdk"] = &sender{series: `x{instance="a"} 1`, every: 5, stream: 1}
	s.senders["own"] = &sender{series: `y{instance="a"} 1`, every: 5, scrapes: true, stream: 1}
	s.until(60)
	delete(s.senders, "own")
	s.until(120)
	s.want(`sum(x)`, 120, "1")
}

func TestAGapAfterAFirstSampleIsMadeGood(t *testing.T) {
	s := newScene(t)
	s.senders["y"] = &sender{series: `y{instance="a"} 1`, every: 15}
	x := &sender{series: `x{instance="a"} 1`, every: 15}
	s.until(45)
	s.send(x, 45, x.series)
	s.until(130)
	s.senders["x"] = x
	s.until(150)
	for at := 60; at < 135; at += 15 {
		s.want(`count_over_time(x[5m])`, 150, fmt.Sprint(at/15-1, "; a gap {__name__=\"x\"}"))
		s.send(x, at, x.series)
	}
	s.want(`count_over_time(x[5m])`, 150, "8")
}

func TestABacklogMakesGoodTheTimeBeforeARetirement(t *testing.T) {
	s := newScene(t)
	s.Limits.Down, s.Limits.Retire, s.Limits.Late = time.Minute, 2*time.Minute, 5*time.Minute
	by := &sender{series: `x{instance="a"} 1`, every: 15}
	s.senders["a"] = by
	s.until(60)
	delete(s.senders, "a")
	s.Jump(fromStart(1500))
	s.until(1620)
	for at := 1455; at <= 1620; at += 15 {
		s.send(by, at, by.series)
	}
	s.want(`sum(x)`, 1490, "1")
}

func TestASeriesIsMissingFromWhenItIsNoLongerWaitedFor(t *testing.T) {
	s := newScene(t)
	s.senders["y"] = &sender{series: `y{instance="a"} 1`, every: 15}
	for _, at := range []int{10, 700} { // That is a pause, and no interval.
		s.until(at)
		s.send(&sender{}, at, `x{instance="a"} 1`)
	}
	s.until(1020)
	s.want(`sum(x) or vector(0)`, 1020, `incomplete; a absent {__name__="x"}`)
}

func TestRefusedSeriesCountAgainstTheGroupsOfThoseThatTheyReplace(t *testing.T) {
	s := newScene(t)
	pod := "y{instance='a'} 1\nx{instance='a',pod='%[1]s',container='app'} 1\nx{instance='a',pod='%[1]s',container='proxy'} 1"
	a := &sender{series: fmt.Sprintf(pod, "old"), every: 5, stream: 1}
	s.senders["a"], s.senders["b"] = a, &sender{series: `x{instance="b",container="app"} 1`, every: 5}
	s.until(60)
	a.series = `y{instance="a"} 1`
	s.until(80)
	s.Limits.MaxSeries, a.series = 1, fmt.Sprintf(pod, "new")
	s.until(120)
	s.want(`sum by (container) (x)`, 120, `incomplete; a limited {__name__="x", pod="new"}`)
}
