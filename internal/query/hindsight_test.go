package query_test

import (
	"slices"
	"testing"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

func TestEveryOutageOfASenderThatFlapsIsAGap(t *testing.T) {
	s := newScene(t)
	s.senders["clock"] = &sender{series: `y{instance="b"} 1`, every: 5}
	by := &sender{series: `x{instance="a"} 1`}
	for _, at := range []int{15, 30, 45, 232, 247, 369, 384, 399} { // It comes back at another phase each time.
		s.until(at)
		s.send(by, at, by.series)
	}
	s.want(`sum(x)`, 150, "incomplete; a gap")
	s.want(`sum(x)`, 300, "incomplete; a gap")
	s.want(`sum(x)`, 390, "1")
}

func TestEveryOtherRequestLostTwiceIsNoNewInterval(t *testing.T) {
	s, by := newScene(t), &sender{series: `x{instance="a"} 1`}
	for _, at := range []int{1, 60, 120, 180, 300, 420} {
		s.until(at)
		s.send(by, at, by.series)
	}
	s.until(500)
	s.want(`sum(x)`, 500, "incomplete; a absent")
}

func TestTheThirdSampleOfASeriesIsMissed(t *testing.T) {
	s := newScene(t)
	by := &sender{series: `x{instance="a"} 1`}
	for _, at := range []int{10, 20, 40, 50} {
		s.until(at)
		s.send(by, at, by.series)
	}
	s.want(`count_over_time(x[1m])`, 50, "4; a gap")
}

func TestSigningOffAfterAnOutageLeavesItNamed(t *testing.T) {
	s := newScene(t)
	s.senders["own"] = &sender{series: `x{instance="a"} 1`, every: 5, scrapes: true, stream: 1}
	s.until(60)
	delete(s.senders, "own")
	s.until(200)
	again := &sender{scrapes: true, stream: 1}
	s.send(again, 200, "")
	s.Send(&batch.Batch{Producer: "a", Kind: batch.Retire, Stream: 1, Epoch: again.epoch})
	s.until(210)
	s.want(`sum(x)`, 120, "incomplete; a gap")
	s.want(`sum(count_over_time(x[1h]))`, 210, "12")
}

func TestAProducerThatHasLeftStillCoversTheStepsThatItFed(t *testing.T) {
	s := newScene(t)
	s.senders["a"], s.senders["b"] = &sender{series: `x{instance="a"} 1`, every: 5}, &sender{series: `x{instance="b"} 2`, every: 5}
	s.until(60)
	delete(s.senders, "a")
	s.until(120)
	delete(s.senders, "b")
	s.Send(&batch.Batch{Producer: "b", Kind: batch.Retire})
	s.until(150)
	for at, shown := range map[int]bool{100: true, 140: false} {
		if _, err := s.Ask(`sum(x)`, querytest.At(fromStart(at))); shown != (err == nil) {
			t.Errorf("at %d, shown should be %t: %v", at, shown, err)
		}
	}
}

func TestATargetThatFailsAcrossARestartEndsNothing(t *testing.T) {
	s := newScene(t)
	s.senders["own"] = &sender{series: "up{instance='a'} 1\nx{instance='a'} 1", every: 5, scrapes: true, stream: 1}
	s.until(60)
	s.senders["own"] = &sender{series: "up{instance='a'} 0", every: 5, scrapes: true, stream: 1} // It has no markers to give.
	s.until(600)
	s.want(`sum(x) or vector(0)`, 600, `incomplete; a failing {__name__="x"}`)
	s.senders["own"].series = "up{instance='a'} 1"
	s.until(630)
	s.want(`sum(x) or vector(0)`, 630, "0")
}

func TestASeriesThatComesBackAfterItHasEndedHasAGap(t *testing.T) {
	s := newScene(t)
	west := &sender{series: `x{instance="a",side="west"} 1`, every: 15}
	s.senders["west"], s.senders["east"] = west, &sender{series: `x{instance="a",side="east"} 1`, every: 15}
	s.until(60)
	delete(s.senders, "west")
	s.until(600)
	s.senders["west"] = west
	s.until(660)
	s.want(`sum(count_over_time(x[1h]))`, 660, `52; a gap {side="west"}`)
	s.want(`sum(count_over_time(x[1m]))`, 660, "8")
}

func TestASeriesMayBeInOnlyTheFirstExport(t *testing.T) {
	s := newScene(t)
	s.senders["a"] = &sender{series: "x{instance='a',part='0'} 1\ny{instance='a'} 1", every: 60, stream: 1}
	s.until(60)
	s.senders["a"].series = "x{instance='a',part='1'} 1\ny{instance='a'} 1"
	s.until(180)
	s.want(`sum(x)`, 90, "1")
}

func TestNothingIsWithheldBeforeAProducersFirstSample(t *testing.T) {
	s := newScene(t)
	s.senders["b"] = &sender{series: `x{instance="b"} 1`, every: 5}
	s.until(100)
	spooled := &batch.Batch{Producer: "a", Kind: batch.Resend, Stream: 1}
	s.Send(&batch.Batch{Producer: "a", Kind: batch.Open, Stream: 1, Seq: 1})
	for _, series := range querytest.Series(t, fromStart(70), 5000, `x{instance="a"} 1 1 1`) {
		spooled.Samples.Add(series.Metric, series.Floats, nil)
	}
	s.Send(spooled)
	s.until(130)
	s.want(`sum(x)`, 50, "1")
}

func TestNoStepIsCleanBetweenTwoRefusalsOfASlowerStream(t *testing.T) {
	s := newScene(t)
	s.Limits.MaxSeries = 2
	s.senders["quick"] = &sender{series: `y{instance="a"} 1`, every: 5}
	s.senders["slow"] = &sender{series: `x{instance="a",n="1"} 1`, every: 30}
	s.until(90)
	s.senders["slow"].series += "\nx{instance='a',n='2'} 1"
	s.until(180)
	s.want(`sum(x)`, 145, `incomplete; a limited {__name__="x", n="2"}`)
}

func TestASeriesThatQuickExportsLeaveOutHasNoGap(t *testing.T) {
	s := newScene(t)
	s.senders["a"] = &sender{series: "x{instance='a',part='0'} 1\ny{instance='a'} 1", every: 1, stream: 1}
	s.until(20)
	s.senders["a"].series = "y{instance='a'} 1"
	s.until(40)
	s.want(`sum(count_over_time(x[1m]))`, 22, "20")
}

func TestNoStepIsCleanBetweenTwoRefusalsOfAWholeTarget(t *testing.T) {
	s := newScene(t)
	s.Limits.MaxSeries = 1
	s.senders["quick"] = &sender{series: `y{instance="a"} 1`, every: 5}
	s.until(20)
	s.senders["slow"] = &sender{series: "up{instance='a',job='slow'} 1\nx{instance='a',job='slow'} 1", every: 30}
	s.until(120)
	s.want(`sum(x) or vector(0)`, 85, `incomplete; a limited {job="slow"}`)
}

// A scraper that thaws scrapes at once, and then again when its schedule says, which may be a moment later.
func TestAScrapeOutOfTurnIsNoNewInterval(t *testing.T) {
	f := func(name string, by *sender, times ...int) {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			s.senders["clock"] = &sender{series: `y{instance="b"} 1`, every: 5}
			for _, at := range times {
				s.until(at)
				s.send(by, at, `x{instance="a"} 1`)
			}
			s.want(`sum(x)`, 100, "incomplete; a gap")
			s.want(`sum(x)`, 230, "1")
			s.want(`sum(x)`, 260, "1")
		})
	}
	f("frozen", &sender{scrapes: true, stream: 1}, 30, 60, 203, 210, 240, 270)
	f("all gaps are multiples of the short one", &sender{scrapes: true, stream: 1}, 30, 60, 200, 210, 240, 270)
	f("frozen twice", &sender{scrapes: true, stream: 1}, 30, 60, 130, 203, 210, 240, 270)
	f("pushed", &sender{}, 30, 60, 203, 210, 240, 270)
}

func TestAPushOutOfTurnIsNoNewInterval(t *testing.T) {
	f := func(name, want string, end int, times ...int) {
		t.Run(name, func(t *testing.T) {
			s, by := newScene(t), &sender{series: `x{instance="a"} 1`, every: 60, stream: 1}
			s.senders["a"] = by
			s.until(180)
			delete(s.senders, "a")
			for now := 181; now < end; now++ {
				s.until(now)
				if slices.Contains(times, now) {
					s.send(by, now, by.series)
				}
				s.want(`sum(last_over_time(x[5m]))`, now, "1")
			}
			s.until(end + 1)
			s.want(`sum(x)`, end+1, want)
		})
	}
	f("back on schedule", "incomplete; a absent", 370, 187, 240, 300)
	f("on a new schedule", "incomplete; a absent", 377, 187, 247, 307)
	f("at every turn", "incomplete; a absent", 370, 200, 240, 260, 300)
	f("two short gaps are a new interval", "incomplete; a absent", 235, 195, 210)
}

func TestAnExportOutOfTurnIsNoIntervalForItsYoungSeries(t *testing.T) {
	s, by := newScene(t), &sender{series: `x{instance="a"} 1`, every: 60, stream: 1}
	s.senders["a"] = by
	s.until(120)
	by.series += "\ny{instance='a'} 1"
	s.until(180)
	by.series += "\nz{instance='a'} 1"
	s.until(247)
	s.send(by, 247, by.series)
	delete(s.senders, "a")
	s.until(300)
	s.want(`sum(y) + sum(z)`, 300, "2")
}

func TestTwoScrapesAtOnceAfterAFreezeAreNoInterval(t *testing.T) {
	s := newScene(t)
	by := &sender{scrapes: true, stream: 1}
	s.senders["clock"] = &sender{series: `y{instance="b"} 1`, every: 5}
	for _, at := range []int{30, 60, 203, 210, 240} {
		s.until(at)
		s.send(by, at, `x{instance="a"} 1`)
		if at == 203 {
			by.seq++
			b := &batch.Batch{Producer: "a", Stream: 1, Kind: batch.Sequenced, Epoch: by.epoch, Seq: by.seq, Seal: s.Now() + 1}
			again := querytest.Series(t, s.Now()+1, 0, `x{instance="a"} 1`)[0]
			b.Samples.Add(again.Metric, again.Floats, nil)
			s.Send(b)
		}
	}
	s.want(`sum(x)`, 100, "incomplete; a gap")
	s.want(`sum(x)`, 230, "1")
}

func TestASeriesThatBeganInOurOutageIsNotBlamedForIt(t *testing.T) {
	s := newScene(t)
	by := &sender{series: `x{instance="a"} 1`, every: 5}
	s.senders["a"] = by
	s.until(60)
	s.Jump(fromStart(100))
	for at := 65; at <= 100; at += 5 {
		s.send(by, at, by.series+"\n"+`y{instance="a"} 2`)
		s.want(`sum(y)`, at, "2")
	}
}
