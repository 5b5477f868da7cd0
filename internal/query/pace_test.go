package query_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

const paced = `x{instance="a"} 1`

// pushAt pushes series at some seconds of the scene, each when it is due.
func (s *scene) pushAt(text string, seconds ...int) {
	for _, at := range seconds {
		s.until(at)
		s.send(&sender{}, at, text)
	}
}

func TestAnOutageAfterAFirstSampleStaysNamed(t *testing.T) {
	s := newScene(t)
	s.pushAt(paced, 10, 250)
	s.wantNamed(`sum(x)`, 190, true)
	s.pushAt(paced, 255, 260)
	s.want(`sum(count_over_time(x[1m])) or vector(0)`, 190, "incomplete; a gap")
}

func TestTheFirstGapOfASlowSeriesIsTakenBack(t *testing.T) {
	for _, every := range []int{80, 240} {
		for _, alone := range []bool{false, true} {
			t.Run(fmt.Sprint(every, " s, alone: ", alone), func(t *testing.T) {
				s := newScene(t)
				if !alone {
					s.senders["quick"] = &sender{series: `y{instance="a"} 1`, every: 5}
				}
				s.pushAt(paced, 30, 30+every, 30+2*every)
				s.want(`sum(x)`, 25+every, "1")
			})
		}
	}
}

func TestAFirstGapThatLateSamplesFillIsGone(t *testing.T) {
	s := newScene(t)
	s.senders["quick"] = &sender{series: `y{instance="a"} 1`, every: 10}
	s.pushAt(paced, 60, 180)
	s.send(&sender{}, 120, paced)
	s.pushAt(paced, 240)
	s.want(`sum(x)`, 150, "1")
}

func TestASlowerPaceIsNamedUntilItHasHeld(t *testing.T) {
	for _, gaps := range []int{6, 12} {
		t.Run(fmt.Sprint(gaps, " long gaps"), func(t *testing.T) {
			s := newScene(t, `sum(x)`)
			a := &sender{series: paced, every: 5}
			s.senders["a"] = a
			s.until(100)
			a.every = 20
			s.until(195)
			s.Restart()
			s.Backfill()
			s.want(`sum(x)`, 195, "incomplete; a gap") // It is not absent, so nobody is paged.
			s.until(100 + 20*gaps)
			a.every = 5
			s.until(400)
			for _, at := range []int{110, 170, 210} {
				s.wantNamed(`sum(x)`, at, gaps < 10)
			}
			s.want(`sum(x)`, 400, "1")
		})
	}
}

func TestAShortPauseOffTheScheduleIsAGap(t *testing.T) {
	for name, c := range map[string]struct {
		before  int64
		replica batch.HAReplica
	}{"a restart": {20, 0}, "a failover of a young series": {2, 1}} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			push := func(at int64, replica batch.HAReplica) {
				s.Advance(time.Duration(at-s.Now()) * time.Millisecond)
				b := &batch.Batch{Producer: "a", HAReplica: replica}
				series := querytest.Series(t, at, 0, paced)[0]
				b.Samples.Add(series.Metric, series.Floats, nil)
				s.Send(b)
			}
			for n := 20 - c.before; n <= 20; n++ {
				push(epoch+1+1000*n, c.replica)
			}
			for n := range int64(20) {
				push(epoch+29_300+1000*n, 2*c.replica)
			}
			s.wantNamed(`sum(x)`, 28, true)
			s.want(`sum(x)`, 45, "1")
		})
	}
}

func TestASeriesThatKeepsReturningToExportsIsMissed(t *testing.T) {
	s := newScene(t)
	by := &sender{stream: 7}
	for at := 5; at <= 400; at += 5 {
		s.until(at)
		switch {
		case at > 125 && at < 175:
		case at%30 == 0 && at <= 240:
			s.send(by, at, "y{instance='a'} 1\n"+paced)
		default:
			s.send(by, at, "y{instance='a'} 1")
		}
		if at <= 125 || at >= 180 {
			s.wantNamed(`sum(x)`, at, false)
		}
	}
	s.wantNamed(`sum(count_over_time(x[45s]))`, 170, true)
}

func TestALateExportIsNoMissingOne(t *testing.T) {
	for name, c := range map[string]struct {
		gaps  []int64 // between the exports, of which the last leaves x out
		named bool
	}{
		"one late, and then another":   {[]int64{15_400, 21_200, 26_000}, false},
		"one lost":                     {[]int64{20_000, 20_000, 40_000}, true},
		"one late, and then one lost":  {[]int64{15_400, 21_200, 39_000}, true},
		"two lost, with one that came": {[]int64{20_000, 20_000, 40_000, 40_000}, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			export := func(after int64, text string) {
				s.Advance(time.Duration(after) * time.Millisecond)
				b := &batch.Batch{Producer: "a", Stream: 7}
				for _, series := range querytest.Series(t, s.Now(), 0, "y{instance='a'} 1\n"+text) {
					b.Samples.Add(series.Metric, series.Floats, nil)
				}
				s.Send(b)
			}
			last := len(c.gaps) - 1
			export(1000, paced)
			for _, gap := range c.gaps[:last] {
				export(gap, paced)
			}
			export(c.gaps[last], "")
			justBefore := int(s.Now()-epoch)/1000 - 1
			export(20_000, "")
			export(20_000, "")
			s.wantNamed(`sum(count_over_time(x[5s]))`, justBefore, c.named)
		})
	}
}

func TestALateSendersEndingsHoldNobodyUp(t *testing.T) {
	for _, way := range []string{"left out", "failed"} {
		t.Run(way, func(t *testing.T) {
			s := newScene(t, `sum(x)`)
			const stays, goes = "x{instance='late'} 1\nup{instance='late'} ", "\nx{instance='late',goes='yes'} "
			late := &sender{series: stays + "1" + goes + "1", every: 5, delay: 120}
			if way == "left out" {
				late.stream = 7
			}
			s.senders["late"], s.senders["a"] = late, &sender{series: paced, every: 5}
			s.until(200)
			if way == "failed" {
				late.series = stays + "0" + goes + "stale"
				s.until(205)
			}
			late.series = stays + "1"
			for at := 206; at < 240; at++ {
				s.until(at)
				if _, err := s.Ask(`sum(x)`, querytest.At(s.Now()), querytest.MinCoverage(0)); err != nil {
					t.Fatalf("at %d: %v", at, err)
				}
			}
		})
	}
}

func TestASampleThatWasTooOldIsMissingOnlyUntilTheNext(t *testing.T) {
	s := newScene(t)
	s.Limits.Late = 3 * time.Minute
	s.pushAt(paced, 15, 210)
	s.until(215)
	backlog := querytest.Series(t, fromStart(30), 15*time.Second, `x{instance="a"} 1x11`)[0]
	b := &batch.Batch{Producer: "a"}
	b.Samples.Add(backlog.Metric, backlog.Floats, nil)
	if v := s.Send(b); v.Refused != 1 {
		t.Fatalf("%+v", v)
	}
	s.pushAt(paced, 225, 240, 255)
	s.wantNamed(`sum(x)`, 35, true)
	s.want(`sum(x)`, 100, "1")
}

// pushAtMillis pushes series at some milliseconds of the scene, each when it is due.
func (s *scene) pushAtMillis(stream batch.Stream, text string, millis ...int64) {
	for _, at := range millis {
		s.Advance(time.Duration(epoch+at-s.Now()) * time.Millisecond)
		b := &batch.Batch{Producer: "a", Stream: stream}
		for _, series := range querytest.Series(s.t, epoch+at, 0, text) {
			b.Samples.Add(series.Metric, series.Floats, nil)
		}
		s.Send(b)
	}
}

func TestLossesAreNamedThoughTheSeriesIsNotRegularJustThen(t *testing.T) {
	for name, c := range map[string]struct {
		millis []int64
		lost   int
	}{
		"one, after a late sample":      {[]int64{5000, 10_000, 15_000, 20_000, 25_700, 35_000, 40_000}, 31},
		"one, soon after a late sample": {[]int64{5000, 10_000, 15_000, 20_000, 25_600, 30_000, 35_000, 40_000, 50_700, 55_000}, 46},
		"one, between two late samples": {[]int64{5000, 10_000, 15_000, 20_000, 26_500, 35_900, 40_000}, 33},
		"one, after slight jitter":      {[]int64{5000, 10_000, 15_000, 20_000, 25_300, 30_000, 35_000, 45_000, 50_000}, 41},
		"many, after a late sample":     {[]int64{5000, 10_000, 15_000, 20_000, 26_000, 45_000, 65_000, 85_000, 105_000}, 95},
		"many, in a young series":       {[]int64{5000, 10_000, 15_000, 35_000, 55_000, 75_000, 95_000}, 85},
		"after the first scrape":        {[]int64{5000, 45_000, 50_000, 55_000}, 20},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			s.pushAtMillis(0, "up{instance='a'} 1\n"+paced, c.millis...)
			s.wantNamed(`sum(x)`, c.lost, true)
		})
	}
}

// A reload that changes an interval also moves the schedule, so the gap between the two may be of any length.
func TestAChangedIntervalLeavesNoGap(t *testing.T) {
	for _, c := range []struct{ from, between, to int64 }{{10, 4, 30}, {10, 13, 30}, {10, 21, 30}, {10, 38, 30}, {30, 50, 50}, {30, 46, 45}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			s := newScene(t)
			for n := range int64(6) {
				s.pushAtMillis(0, paced, (n+1)*c.from*1000)
			}
			for n := range int64(12) {
				s.pushAtMillis(0, paced, (6*c.from+c.between+n*c.to)*1000)
			}
			s.wantNamed(`sum(count_over_time(x[1h]))`, int(s.Now()-epoch)/1000, false)
		})
	}
}

func TestASenderThatStallsForAMomentLacksNothing(t *testing.T) {
	const stays = "y{instance='a'} 1"
	t.Run("before its second sample", func(t *testing.T) {
		s := newScene(t)
		s.pushAtMillis(7, paced, 3900, 4000, 6000, 8000, 10_000)
		s.wantNamed(`sum(count_over_time(x[1h]))`, 10, false)
	})
	t.Run("before the export that leaves a series out", func(t *testing.T) {
		s := newScene(t)
		s.pushAtMillis(7, stays+"\n"+paced, 2000, 4008, 6326, 8314, 10_095, 11_998)
		s.pushAtMillis(7, stays, 14_900, 16_000, 18_000, 20_000, 22_000)
		s.wantNamed(`sum(x)`, 14, false)
	})
}

func TestANewSeriesOfASlowJobIsNotDueWithAQuickOne(t *testing.T) {
	const slow = "up{instance='a',job='slow'} 1"
	s := newScene(t, `sum(x)`)
	job := &sender{series: slow, every: 60}
	s.senders["quick"], s.senders["slow"] = &sender{series: "up{instance='a',job='quick'} 1", every: 5}, job
	s.until(190)
	job.series += "\nx{instance='a',job='slow'} 1"
	s.until(250)
	s.Restart()
	s.Backfill()
	job.series = slow
	s.until(295)
	s.want(`sum(x)`, 295, "1")
	s.until(315)
	s.wantNamed(`sum(x)`, 315, true)
}

func TestAProducerStaysCompleteAtOldStepsOnceItIsForgotten(t *testing.T) {
	for _, others := range []int{0, 600} {
		t.Run(fmt.Sprint(others, " others have gone"), func(t *testing.T) {
			s := newScene(t)
			s.Limits.Late, s.Limits.Retire = time.Minute, time.Minute
			for i := range others {
				s.Push(querytest.Series(t, fromStart(-20), 5*time.Second, fmt.Sprintf(`y{instance="pod-%d"} 1 1 stale`, i))...)
			}
			s.senders["b"] = &sender{series: `x{instance="b"} 1`, every: 5}
			s.pushAt(paced, 5, 10, 15, 20, 60, 65)
			s.senders["a"] = &sender{series: paced, every: 5}
			s.until(100)
			s.Retire("b")
			delete(s.senders, "b")
			if _, err := s.Ask(`sum(x)`, querytest.At(fromStart(40))); err != nil {
				t.Fatal(err)
			}
			s.until(1500)
			if _, err := s.Ask(`sum(x)`, querytest.At(fromStart(40))); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestALossIsNamedBesideASampleThatIsOffItsSchedule(t *testing.T) {
	for name, c := range map[string]struct {
		millis []int64 // between the turns at 40 s and 55 s
		lost   int
	}{
		"after a late one":          {[]int64{46_750}, 51},
		"after one half way":        {[]int64{47_500}, 51},
		"before an early one":       {[]int64{48_750}, 46},
		"after a flush":             {[]int64{45_000, 46_250}, 51},
		"after an extra one":        {[]int64{45_000, 47_700}, 51},
		"but a late one is no loss": {[]int64{47_500, 50_000}, 0},
		"nor is a flush":            {[]int64{45_000, 46_250, 50_000}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			s.pushAtMillis(0, paced, slices.Concat([]int64{20_000, 25_000, 30_000, 35_000, 40_000}, c.millis, []int64{55_000, 60_000, 65_000})...)
			s.wantNamed(`sum(count_over_time(x[1h]))`, 65, c.lost != 0)
			s.wantNamed(`sum(x)`, c.lost, c.lost != 0)
		})
	}
}

// A job starts on the minute, and dates its samples when it is done. That mostly takes it 12 s.
func TestAJobThatIsQuickForOnceLacksNothing(t *testing.T) {
	before, after := []int{12, 72, 132, 192, 252}, []int{372, 432}
	for _, quick := range []int{309, 301} {
		t.Run(fmt.Sprint(quick), func(t *testing.T) {
			s := newScene(t)
			s.pushAt(paced, slices.Concat(before, []int{quick}, after)...)
			s.want(`sum(count_over_time(x[1h]))`, 432, "8")
		})
		t.Run(fmt.Sprint(quick, ", sent late"), func(t *testing.T) {
			s := newScene(t)
			s.pushAt(paced, slices.Concat(before, after)...)
			s.send(&sender{}, quick, paced)
			s.want(`sum(count_over_time(x[1h]))`, 432, "8")
		})
	}
}

func TestALateSampleInAFirstGapShowsTheInterval(t *testing.T) {
	t.Run("and fills it", func(t *testing.T) {
		const scrape = "up{instance='a'} 1\n" + paced
		s := newScene(t)
		s.pushAt(scrape, 10, 30)
		s.send(&sender{}, 20, scrape)
		s.pushAt(scrape, 40, 50)
		s.want(`sum(count_over_time(x[1h]))`, 50, "5")
	})
	t.Run("and what it still lacks", func(t *testing.T) {
		s := newScene(t)
		s.pushAt(paced, 10, 50)
		s.send(&sender{}, 20, paced)
		s.want(`sum(x)`, 25, "1")
		s.want(`sum(x)`, 35, "incomplete; a gap")
	})
	t.Run("which is not that of a quicker series", func(t *testing.T) {
		s := newScene(t)
		s.senders["quick"] = &sender{series: `y{instance="a"} 1`, every: 5}
		s.pushAt(paced, 30, 210)
		s.send(&sender{}, 150, paced)
		s.want(`sum(x)`, 180, "1")
		s.want(`sum(x)`, 120, `incomplete; a gap {__name__="x"}`)
	})
}

func TestANewSeriesOfASlowExportIsNotDueWithAQuickJob(t *testing.T) {
	const stays = "y{instance='a'} 1"
	s := newScene(t)
	slow := &sender{series: stays, every: 60, stream: 7}
	s.senders["quick"], s.senders["slow"] = &sender{series: "up{instance='a',job='quick'} 1", every: 5}, slow
	s.until(190)
	slow.series += "\n" + paced
	s.until(295)
	s.want(`sum(x)`, 295, "1")
	slow.series = stays
	s.until(320)
	s.want(`sum(count_over_time(x[1h]))`, 290, "1")
}

func TestASeriesThatIsBackAtItsPaceWasNeverNamedForTheTurnBetween(t *testing.T) {
	s := newScene(t)
	s.pushAt(paced, 5, 10, 15, 20, 25, 60, 95)
	s.until(101)
	s.want(`sum(x)`, 101, "1") // It is answered before the turn at 100 s.
	s.until(111)
	s.want(`sum(x)`, 111, "incomplete; a gap")
}

func TestASlowSeriesIsNotAbsentBetweenItsPushes(t *testing.T) {
	for name, gaps := range map[string][]int{
		"every 3 hours":    {10_800, 10_800, 10_800},
		"about 10 minutes": {570, 640, 600, 620, 580},
	} {
		t.Run(name, func(t *testing.T) {
			s, at := newScene(t), 10
			s.pushAt(paced, at)
			for _, gap := range gaps {
				at += gap
				s.pushAt(paced, at)
			}
			s.Restart()
			s.until(at + gaps[0]*9/10)
			s.want(`sum(count_over_time(x[1d]))`, at+gaps[0]*9/10, fmt.Sprint(len(gaps)+1))
			s.until(at + gaps[0]*11/10)
			s.wantNamed(`sum(x)`, at+gaps[0]*11/10, true)
		})
	}
}

// Every host has an exporter that has been failing for long, in the same group as one that works.
func TestAHostWithSeriesThatAreDownIsCompleteByItsOthers(t *testing.T) {
	s := newScene(t)
	s.Limits.Down = time.Minute
	host := func(id, broken string) string {
		return strings.ReplaceAll("x{instance='@',job='good'} 1\nup{instance='@',job='bad'} "+broken, "@", id)
	}
	for _, step := range []struct {
		until  int
		broken string
	}{{20, "1\nx{instance='@',job='bad'} 1"}, {25, "0\nx{instance='@',job='bad'} stale"}, {200, "0"}} {
		for _, id := range []string{"a", "b", "c"} {
			s.senders[id] = &sender{series: host(id, step.broken), every: 5}
		}
		s.until(step.until)
	}
	delete(s.senders, "c")
	s.until(230)
	if _, err := s.Ask(`sum(x)`, querytest.At(s.Now())); err != nil {
		t.Error(err)
	}
}

func TestALateSampleThatIsOutOfTurnMakesGoodNoLoss(t *testing.T) {
	s := newScene(t)
	s.pushAt(paced, 10, 20, 30, 40, 60, 70)
	s.send(&sender{}, 47, paced)
	s.wantNamed(`sum(x)`, 55, true)
	s.send(&sender{}, 50, paced)
	s.want(`sum(count_over_time(x[1h]))`, 70, "8")
}

func TestShortOutagesDoNotKeepASeriesFromEnding(t *testing.T) {
	s := newScene(t)
	s.senders["a"] = &sender{series: paced + "\ny{instance='a'} 1", every: 5}
	s.until(30)
	s.senders["a"].series = "y{instance='a'} 1"
	for at := 60; at <= 420; at += 60 {
		s.until(at)
		s.Jump(fromStart(at + 4))
		s.until(at + 30)
		s.wantNamed(`sum(x)`, at+30, at+30 < 370)
	}
}

func TestALossIsNamedJustAfterASeriesIsBack(t *testing.T) {
	s := newScene(t)
	s.pushAt(paced, 10, 20, 30)
	s.pushAt(`x{instance="a"} stale`, 40)
	s.pushAt(paced, 143, 173, 183)
	s.wantNamed(`sum(x)`, 100, false)
	s.wantNamed(`sum(x)`, 158, true)
}

// The series is not among the live ones, so its marker is its newest sample. The failure lasts into the next batch.
func TestAFailureInABacklogIsNamedForAsLongAsItLasts(t *testing.T) {
	const up, x = "up{instance='a'} ", "\nx{instance='a'} "
	s := newScene(t)
	s.pushAt(up+"1", 200, 210, 220)
	s.Push(querytest.Series(t, fromStart(10), 10*time.Second, up+"1 1 1 0 0"+x+"1 1 1 stale")...)
	s.Push(querytest.Series(t, fromStart(60), 10*time.Second, up+"0 0 0 1x10"+x+"_ _ _ 1 1 stale")...)
	s.wantNamed(`sum(x)`, 85, true)
	s.wantNamed(`sum(x)`, 105, false)
}

func TestABacklogsHolesAreNamedAfterItsFirstBatchHasEndedTheSeries(t *testing.T) {
	const up, x = "up{instance='a'} ", "\nx{instance='a'} "
	for _, wait := range []int{0, 3 * 3600} {
		t.Run(fmt.Sprint(wait), func(t *testing.T) {
			s := newScene(t)
			s.pushAt(up+"1"+x+"1", 200, 210, 220)
			s.Jump(fromStart(221 + wait))
			s.senders["a"] = &sender{series: up + "1" + x + "1", every: 10}
			s.until(230 + wait)
			s.Push(querytest.Series(t, fromStart(10), 10*time.Second, up+"1x4"+x+"1 1 1 stale")...)
			s.until(300 + wait)
			s.Push(querytest.Series(t, fromStart(60), 10*time.Second, up+"1x13"+x+"1 1 _ _ 1x9")...)
			s.wantNamed(`sum(count_over_time(x[5s]))`, 55, false)
			s.wantNamed(`sum(count_over_time(x[5s]))`, 92, true)
		})
	}
}

func TestAHostStaysCompleteAtOldStepsForAMetricThatItNoLongerHas(t *testing.T) {
	s := newScene(t)
	s.Limits.Late, s.Limits.Retire = time.Minute, time.Minute
	b := &sender{series: "x{instance='b'} 1\ny{instance='b'} 1", every: 5}
	s.senders["b"] = b
	s.pushAt(paced, 5, 10, 15, 20, 60, 65)
	s.senders["a"] = &sender{series: paced, every: 5}
	s.until(100)
	b.series = "y{instance='b'} 1"
	s.pushAt("x{instance='b'} stale", 105)
	s.until(1500)
	if _, err := s.Ask(`sum(x)`, querytest.At(fromStart(40))); err != nil {
		t.Error(err)
	}
}

// With one sample, b is silent for so long that it seems to have been replaced by c.
func TestAReplacedHostIsCompleteUntilItLacksSomething(t *testing.T) {
	s := newScene(t)
	s.senders["a"] = &sender{series: paced, every: 5}
	s.pushAt(`x{instance="b"} 1`, 5)
	s.until(20)
	delete(s.senders, "a")
	s.pushAt(paced, 45, 50)
	s.pushAt(`x{instance="c"} 1`, 50)
	if _, err := s.Ask(`sum(x)`, querytest.At(fromStart(35))); err != nil {
		t.Error(err)
	}
}

// The target's first request with an up was lost, and with it the zero that goes with the marker.
func TestAMarkerIsAFailureIfItsUpBeginsAsZeroJustAfterIt(t *testing.T) {
	const up, x = "up{instance='a',job='j'} ", "x{instance='a',job='j'} "
	for _, values := range []string{"1 1 stale", "1 1 stale _ _ _ 1 1"} {
		for _, upFirst := range []bool{false, true} {
			t.Run(fmt.Sprint(values, ", up first: ", upFirst), func(t *testing.T) {
				s := newScene(t)
				s.senders["a"] = &sender{series: "y{instance='a'} 1", every: 5}
				s.until(80)
				queues := []string{x + values, up + "_ _ _ 0 0 0 1 1"}
				if upFirst {
					slices.Reverse(queues)
				}
				for _, queue := range queues {
					s.Push(querytest.Series(t, fromStart(10), 10*time.Second, queue)...)
				}
				s.wantNamed(`sum(x)`, 55, true)
			})
		}
	}
}

func TestAReplicaThatWasNeverRegularIsHeldToItsShortestGap(t *testing.T) {
	s := newScene(t)
	for _, at := range []int{5, 15, 20, 30, 40, 50, 60} {
		s.until(at)
		b := &batch.Batch{Producer: "a", HAReplica: 1}
		series := querytest.Series(t, s.Now(), 0, paced)[0]
		b.Samples.Add(series.Metric, series.Floats, nil)
		s.Send(b)
	}
	s.wantNamed(`sum(x)`, 56, true)
}

func TestLostTimeBeginsWhereASenderThatIsNotWaitedForHadGotTo(t *testing.T) {
	s := newScene(t)
	s.senders["a"] = &sender{series: paced, every: 5, delay: 120}
	s.until(200)
	s.ShardOf("a").Restored(fromStart(300))
	s.Jump(fromStart(300))
	s.until(500)
	for at, want := range map[int]bool{60: false, 100: true} {
		if a, err := s.Ask(`sum(errors) or vector(0)`, querytest.At(fromStart(at))); err != nil || len(a.Warnings) > 0 != want {
			t.Errorf("at %d, the warnings are %q (%v)", at, a.Warnings, err)
		}
	}
}

func TestHistoryGivesAnIntervalToASeriesWithOneLiveSample(t *testing.T) {
	s := newScene(t)
	s.pushAt(paced, 100)
	b, history := &batch.Batch{Producer: "a", Imported: true}, querytest.Series(t, fromStart(10), 10*time.Second, `x{instance="a"} 1x8`)[0]
	b.Samples.Add(history.Metric, history.Floats, nil)
	b.Samples.Notes = []batch.Note{{T: fromStart(10), Interval: 10_000}}
	s.Send(b)
	s.pushAt(paced, 160)
	s.want(`sum(x)`, 130, "incomplete; a gap")
}

// The target dates its samples 40 s ahead, and its collector sends them in one backlog.
func TestEachOutageInABacklogIsNamedUntilItsNextSample(t *testing.T) {
	s := newScene(t)
	var points []promql.FPoint
	b := &batch.Batch{Producer: "a", Kind: batch.Sequenced, Stream: 1, Seq: 1, Seal: fromStart(400)}
	b.Epoch = s.Send(&batch.Batch{Producer: "a", Kind: batch.Open, Stream: 1, Seq: 1}).Epoch
	for at := 10; at <= 400; at += 10 {
		if !slices.Contains([]int{100, 110, 250, 260}, at) {
			points = append(points, promql.FPoint{T: fromStart(at + 40), F: 1})
			b.Samples.Notes = append(b.Samples.Notes, batch.Note{Kind: batch.Stamped, T: fromStart(at), Interval: 10_000})
		}
	}
	b.Samples.Add(labels.FromStrings("__name__", "x", "instance", "a"), points, nil)
	s.until(400)
	s.Send(b)
	for at, named := range map[int]bool{85: false, 145: true, 155: true, 200: false, 295: true, 305: true, 350: false} {
		s.wantNamed(`sum(count_over_time(x[1s])) or vector(0)`, at, named)
	}
}

func TestASeriesThatWasGivenUpWithItsSampleOnTheWayHasAGap(t *testing.T) {
	s := newScene(t)
	s.senders["a"] = &sender{series: paced + "\ny{instance='a'} 1", every: 10}
	s.until(50)
	s.senders["a"].series = "y{instance='a'} 1"
	s.until(375)
	s.wantNamed(`sum(x)`, 375, false)
	s.senders["late"] = &sender{series: paced, every: 10, delay: 20}
	s.until(500)
	s.wantNamed(`sum(count_over_time(x[1h]))`, 470, true)
}

// As with honor_labels, the series has another job than its up.
func TestALossJustAfterAFirstScrapeIsNamedWhateverTheSeriesLabels(t *testing.T) {
	for offset, named := range map[int]bool{0: true, 7: false} { // Off the target's turns it is somebody else's, who may have paused.
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			s := newScene(t)
			s.senders["a"] = &sender{series: "up{instance='a',job='j'} 1", every: 15}
			s.pushAt("x{instance='a',job='own'} 1", 15+offset, 60+offset, 75+offset, 90+offset)
			s.wantNamed(`sum(x)`, 45, named)
		})
	}
}

// The pusher's first two samples look like one out of turn, and one back on the collector's schedule.
func TestAPusherThatTakesOverIsNotGivenItsCollectorsInterval(t *testing.T) {
	s := newScene(t)
	s.senders["collector"] = &sender{series: paced, every: 15, scrapes: true, stream: 1}
	s.until(60)
	delete(s.senders, "collector")
	s.pushAt(paced, 65, 75, 85)
	s.until(98)
	if c := s.want(`sum(x)`, 98, "1"); c.Watermark >= certificate.Seconds(fromStart(95)) {
		t.Errorf("the watermark %v has passed a sample that is due", c.Watermark)
	}
}

// A backlog comes after the live samples. Its first part ends with a failed scrape, and the rest is lost or comes later.
func TestAFailureThatComesLateLastsThroughAHoleInItsUp(t *testing.T) {
	const up, x = "up{instance='a',job='j'} ", "\nx{instance='a',job='j'} "
	for rest, want := range map[string]string{"lost": `incomplete; a failing {__name__="x"}`, "late": "1"} {
		t.Run(rest, func(t *testing.T) {
			s := newScene(t)
			s.pushAt(up+"1"+x+"1", 5, 10, 15, 20)
			s.pushAt(up+"1", 100, 105, 110)
			s.send(&sender{}, 25, up+"0"+x+"stale")
			for at := 30; at < 115 && rest == "late"; at += 5 {
				s.send(&sender{}, at, up+"1"+x+"1")
			}
			s.want(`sum(x) or vector(0)`, 60, want)
		})
	}
}
