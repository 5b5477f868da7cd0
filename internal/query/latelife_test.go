package query_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"vouch/internal/query/querytest"
)

// A series ends at 25 s, begins again at 50 s, and loses its samples of 70 to 85 s.
func TestAHoleBehindLateSamplesOfASeriesThatHadEndedIsNamed(t *testing.T) {
	ended := func(t *testing.T) *scene {
		s := newScene(t)
		s.pushAt(paced, 5, 10, 15, 20)
		s.pushAt(`x{instance="a"} stale`, 25)
		return s
	}
	const expr = `sum(count_over_time(x[45s]))`

	t.Run("in order", func(t *testing.T) {
		s := ended(t)
		s.pushAt(paced, 50, 55, 60, 65, 90, 95, 100)
		s.wantNamed(expr, 90, true)
	})
	t.Run("late", func(t *testing.T) {
		s := ended(t)
		s.pushAt(paced, 90, 95, 100)
		for at := 50; at <= 65; at += 5 {
			s.send(&sender{}, at, paced)
		}
		s.wantNamed(expr, 90, true)
	})
}

// A series' queue stalls at 20 s, for long enough to end it. Its backlog has 100 s, 200 s, and all from 225 s on.
func TestAHoleInTheBacklogOfASeriesThatWasGivenUpIsNamedInLaterWindows(t *testing.T) {
	s := newScene(t)
	s.senders["y"] = &sender{series: `y{instance="a"} 1`, every: 5}
	s.pushAt(paced, 5, 10, 15, 20)
	s.until(400)
	x := querytest.Series(t, fromStart(0), 5*time.Second, `x{instance="a"} 1x80`)[0]
	x.Floats = slices.Concat(x.Floats[20:21], x.Floats[40:41], x.Floats[45:])
	s.Push(x)
	s.wantNamed(`sum(count_over_time(x[30s]))`, 232, true)
	s.wantNamed(`sum(count_over_time(x[30s]))`, 300, false)
}

// A target is back at 45 s. One of its series has its next sample at 65 s.
func TestASeriesThatIsBackLaterThanItsTargetStaysNamedUntilThen(t *testing.T) {
	const up = `up{instance="a"} `
	s := newScene(t)
	s.pushAt(up+"1\n"+paced, 5, 10, 15, 20, 25, 30)
	s.pushAt(up+"0\nx{instance='a'} stale", 35)
	s.pushAt(up+"0", 40)
	s.pushAt(up+"1", 45, 50, 55, 60)
	s.wantNamed(`sum(x)`, 50, true)
	s.pushAt(up+"1\n"+paced, 65, 70, 75)
	s.wantNamed(`sum(x)`, 50, true)
	s.wantNamed(`sum(x)`, 75, false)
}

// An export is held up until the next has come, which is the first without x. Later y ends too.
func TestAnExportThatIsOvertakenDoesNotShowThatItsSenderSplitsThem(t *testing.T) {
	const x, y, z = "x{instance='a'} 1\n", "y{instance='a'} 1\n", "z{instance='a'} 1"
	s, exports := newScene(t), &sender{series: x + y + z, every: 10, stream: 1}
	s.senders["a"] = exports
	s.until(60)
	clear(s.senders)
	s.until(79)
	s.senders["a"], exports.series = exports, y+z
	s.until(80)
	s.send(exports, 70, x+y+z)
	s.until(150)
	exports.series = z
	s.until(200)
	s.wantNamed(`sum(y)`, 200, false)
}

// Exports leave x out twice for equally long. But it was in two in a row between, so that is not its interval.
func TestALostExportIsNamedJustAfterASeriesIsBack(t *testing.T) {
	const x, z = "x{instance='a'} 1\n", "z{instance='a'} 1"
	s := newScene(t)
	for at := 10; at <= 280; at += 10 {
		s.until(at)
		if 50 < at && at < 130 || 140 < at && at < 220 {
			s.send(&sender{stream: 1}, at, z)
		} else if at != 230 {
			s.send(&sender{stream: 1}, at, x+z)
		}
	}
	s.wantNamed(`sum(x)`, 230, true)
}

// The first of a series' samples to arrive is that of 50 s, and those of 55 to 65 s are lost.
func TestAHoleAmongTheFirstSamplesToArriveIsNamed(t *testing.T) {
	s := newScene(t)
	s.pushAt(paced, 50, 70, 75, 80)
	for at := 30; at < 50; at += 5 {
		s.send(&sender{}, at, paced)
	}
	a, err := s.Ask(`sum(count_over_time(x[30s]))`, querytest.At(fromStart(75)))
	if err != nil {
		t.Fatal(err)
	} else if a.Certificate.Producers.AbsentCount == 0 {
		t.Errorf("6 samples were due, and the answer is clean: %v", a.Value)
	}
}

func TestExtraLateSamplesAmongASeriesFirstAreNoInterval(t *testing.T) {
	s := newScene(t)
	s.pushAt(paced, 20, 40, 60, 80, 100, 120)
	s.send(&sender{}, 21, paced)
	s.send(&sender{}, 22, paced)
	s.want(`sum(count_over_time(x[2m]))`, 120, "8")
}

// A target under honor_labels fails at 25 s and at 45 s. What shows that it had recovered in between arrives last.
func TestASecondFailureIsNamedThoughTheRecoveryBeforeItArrivesLate(t *testing.T) {
	const up, x = "up{instance='a',job='j'} ", "\nx{instance='a',job='other'} "
	scrapes := map[int]string{25: up + "0" + x + "stale", 30: up + "0", 45: up + "0" + x + "stale", 50: up + "0"}
	for _, order := range [][]int{{45, 50, 55, 60, 35, 40}, {55, 60, 35, 40, 45, 50}} {
		t.Run(fmt.Sprint(order), func(t *testing.T) {
			s := newScene(t)
			for _, at := range slices.Concat([]int{5, 10, 15, 20, 25, 30}, order, []int{65, 70}) {
				s.pushAt(cmp.Or(scrapes[at], up+"1"+x+"1"), at)
			}
			s.wantNamed(`sum(x)`, 47, true)
			s.wantNamed(`sum(x)`, 70, false)
		})
	}
}

// A target under honor_labels fails at 25 s and at 40 s. Its ups of 30 to 45 s are lost, so the two seem to be one.
func TestASecondFailureWhoseFirstZerosAreLostIsNamedUntilItEnds(t *testing.T) {
	const up, x = "up{instance='a',job='j'} ", "\nx{instance='a',job='other'} "
	s := newScene(t)
	s.pushAt(up+"1"+x+"1", 5, 10, 15, 20)
	s.pushAt(up+"0"+x+"stale", 25)
	s.pushAt(up+"0", 50)
	s.pushAt(x+"1", 30, 35)
	s.pushAt(x+"stale", 40)
	s.pushAt(up+"0", 55, 60, 65)
	s.wantNamed(`sum(x)`, 62, true)
	s.pushAt(up+"1"+x+"1", 70, 75, 80)
	s.wantNamed(`sum(x)`, 62, true)
	s.wantNamed(`sum(x)`, 80, false)
}

// A series of every 5 s is given up. It comes back, and then only every sixth of its samples arrives.
func TestLossesAreNamedJustAfterASeriesWasGivenUp(t *testing.T) {
	const expr = `sum(count_over_time(x[20s]))`
	s := newScene(t)
	s.senders["y"] = &sender{series: `y{instance="a"} 1`, every: 5}
	s.pushAt(paced, 5, 10, 15, 20, 25, 800, 830, 860, 865, 870, 875, 880, 885, 890)
	s.wantNamed(expr, 890, false)
	s.wantNamed(expr, 860, true)
}
