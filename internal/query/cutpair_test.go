package query_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

// A cutReplica keeps its scrapes between two times, and then sends them in order. All times are milliseconds.
type cutReplica struct {
	first, cut, back int64
	series           func(at int64) string // besides up
}

// scrapesOfPair returns what two replicas send in three minutes, if they scrape every 15 s.
func scrapesOfPair(t *testing.T, pair ...cutReplica) (all []arrival) {
	for n, r := range pair {
		all = append(all, r.scrapes(t, batch.HAReplica(n+1), upOfA, 15_000, 180_000)...)
	}
	return asTheyArrive(all)
}

func (r cutReplica) scrapes(t *testing.T, as batch.HAReplica, up string, every, until int64) (all []arrival) {
	for at := r.first; at < until; at += every {
		push := arrivals(t, []stint{{series: up + "1" + r.series(at), from: at, to: at, every: 1, as: batch.Batch{HAReplica: as}}})[0]
		if r.cut <= at && at < r.back {
			push.at = r.back
		}
		all = append(all, push)
	}
	return all
}

func asTheyArrive(each ...[]arrival) []arrival {
	all := slices.Concat(each...)
	slices.SortStableFunc(all, func(a, b arrival) int { return cmp.Compare(a.at, b.at) })
	return all
}

// playBetween delivers what arrives from one second until before another.
func (s *scene) playBetween(all []arrival, from, until int) *scene {
	for _, push := range all {
		if second := int(push.at / 1000); from <= second && second < until {
			s.until(second)
			s.deliver(push)
		}
	}
	s.until(until)
	return s
}

// revisionOf asks at one second for another. It returns an error if that answer is clean, and differs once all has arrived.
func (s *scene) revisionOf(all []arrival, expr string, at, asked int) error {
	s.t.Helper()
	first, err := s.playBetween(all, 0, asked).Ask(expr, querytest.At(fromStart(at)), querytest.MinCoverage(0))
	if err != nil {
		s.t.Fatal(err)
	}
	later, err := s.playBetween(all, asked, max(180, asked+40)).Ask(expr, querytest.At(fromStart(at)))
	if err != nil {
		s.t.Fatal(err)
	}
	clean := first.Certificate.Producers.AbsentCount == 0 && int64(first.Certificate.Watermark*1000) >= fromStart(at)
	if clean && later.Value.String() != first.Value.String() {
		return fmt.Errorf("%s was a clean [%v], and is now [%v]", expr, first.Value, later.Value)
	}
	return nil
}

func podOfA(pod string, value any) string {
	return fmt.Sprintf("\nx{instance='a',job='j',pod='%s'} %v", pod, value)
}

// failoverInHistogram has a leader die once it has sent so many of four buckets at 75 s.
func failoverInHistogram(t *testing.T, phase int64, sent int) *scene {
	buckets := func(at int64, n int) (text string) {
		for _, name := range []string{"path='a',le='1'", "path='a',le='+Inf'", "path='b',le='1'", "path='b',le='+Inf'"}[:n] {
			text = fmt.Sprintf("%s\nh_bucket{instance='a',job='j',%s} %d", text, name, at)
		}
		return text
	}
	whole := func(at int64) string { return buckets(at, 4) }
	leader := cutReplica{first: 15_000, cut: 76_000, back: 999_000, series: func(at int64) string {
		if at == 75_000 {
			return buckets(at, sent)
		}
		return whole(at)
	}}
	return newScene(t).playBetween(scrapesOfPair(t, leader, cutReplica{first: 15_000 + phase, series: whole}), 0, 180)
}

func TestNoCleanHistogramHasBucketsOfTwoReplicas(t *testing.T) {
	for _, phase := range []int64{200, 3000, 7400, 7500, 7600, 12_000} {
		for sent := range 5 {
			t.Run(fmt.Sprint(phase, sent), func(t *testing.T) {
				s := failoverInHistogram(t, phase, sent)
				s.Restart()
				for at := 60; at < 110; at++ {
					if spread, clean := s.valueAt(`sum(max by (path) (h_bucket) - min by (path) (h_bucket))`, at); clean && spread != 0 {
						t.Errorf("at %d, equal buckets differ by a clean %v", at, spread)
					}
				}
				s.wantNamed(`sum(rate(h_bucket[2m]))`, 150, false) // The other replica has the whole scrape.
			})
		}
	}
}

func xOfTime(at int64) string { return fmt.Sprint(xOfA, at) }

func TestAStandbysBacklogRevisesNoAnswerIfItsLeaderIsCutOffToo(t *testing.T) {
	for _, c := range []struct{ cut, back, leaderBack int64 }{{55_000, 105_000, 145_000}, {70_000, 105_000, 145_000}, {70_000, 99_000, 125_000}} {
		for _, asked := range []int{88, 97, 104} {
			t.Run(fmt.Sprint(c, asked), func(t *testing.T) {
				all := scrapesOfPair(t, cutReplica{15_000, 78_000, c.leaderBack, xOfTime}, cutReplica{23_300, c.cut, c.back, xOfTime})
				if err := newScene(t).revisionOf(all, "sum(x)", 86, asked); err != nil {
					t.Error(err)
				}
			})
		}
	}
}

func TestADeadReplicaMakesAnswersNoOlderThanALiveOne(t *testing.T) {
	s, all := newScene(t), scrapesOfPair(t, cutReplica{first: 15_000, series: xOfTime}, cutReplica{23_000, 70_000, 999_000, xOfTime})
	s.playBetween(all, 0, 100)
	for now := 101; now < 170; now++ {
		a, err := s.playBetween(all, now-1, now).Ask("sum(x)", querytest.At(fromStart(now)))
		if err != nil {
			t.Fatal(err)
		} else if a.Certificate.Producers.AbsentCount > 0 || int64(a.Certificate.Watermark*1000) < fromStart(now-8) {
			t.Errorf("at %d, the certificate is %+v", now, a.Certificate)
		}
	}
}

func TestABacklogBeginsNoSeriesBeforeACleanAnswer(t *testing.T) {
	series := func(at int64) string {
		if at < 75_000 {
			return podOfA("stays", 1)
		}
		return podOfA("stays", 1) + podOfA("new", 1)
	}
	all := scrapesOfPair(t, cutReplica{15_000, 50_000, 115_000, series}, cutReplica{first: 24_000, series: series})
	if err := newScene(t).revisionOf(all, "sum(x)", 80, 110); err != nil {
		t.Error(err)
	}
}

func TestASeriesThatOnlyTheStandbyEndsIsShownOrNamedAfterTheLeadersBacklog(t *testing.T) {
	both := func(int64) string { return podOfA("stays", 1) + podOfA("old", 1) }
	ends := func(at int64) string {
		switch {
		case at < 89_000:
			return both(at)
		case at < 104_000:
			return podOfA("stays", 1) + podOfA("old", "stale")
		}
		return podOfA("stays", 1)
	}
	for _, other := range []int64{17_200, 23_300, 27_000} {
		for _, back := range []int64{104_000, 140_000} {
			t.Run(fmt.Sprint(other, back), func(t *testing.T) {
				s := newScene(t).playBetween(scrapesOfPair(t, cutReplica{15_000, 58_000, back, both}, cutReplica{first: other, series: ends}), 0, 180)
				for at := 30; at < 150; at++ {
					if sum, clean := s.valueAt("sum(x)", at); sum != 2 && clean {
						t.Fatalf("at %d, the sum is a clean %v", at, sum)
					}
				}
			})
		}
	}
}

func TestAPodThatIsReplacedWhileTheLeaderIsCutOffIsNotNamed(t *testing.T) {
	series := func(at int64) string {
		switch {
		case at < 89_000:
			return podOfA("stays", 1) + podOfA("old", 1)
		case at < 104_000:
			return podOfA("stays", 1) + podOfA("old", "stale") + podOfA("new", 1)
		}
		return podOfA("stays", 1) + podOfA("new", 1)
	}
	for _, other := range []int64{17_200, 20_300, 23_300, 27_000} {
		t.Run(fmt.Sprint(other), func(t *testing.T) {
			all := scrapesOfPair(t, cutReplica{15_000, 58_000, 104_000, series}, cutReplica{first: other, series: series})
			s := newScene(t).playBetween(all, 0, 180)
			for at := 30; at < 140; at++ {
				if sum, clean := s.valueAt("sum(x)", at); sum != 2 || !clean {
					t.Fatalf("at %d, the sum is %v, and clean is %v", at, sum, clean)
				}
			}
		})
	}
}

func TestALeadersBacklogRevisesNoAnswerJustAfterItsStandbys(t *testing.T) {
	all := scrapesOfPair(t, cutReplica{15_000, 78_000, 145_000, xOfTime}, cutReplica{18_000, 70_000, 135_000, xOfTime})
	if err := newScene(t).revisionOf(all, "sum(x)", 91, 137); err != nil {
		t.Error(err)
	}
}

func TestAStandbysBacklogRevisesNoAnswerAtALongIntervalOrWithTwoJobs(t *testing.T) {
	t.Run("60 s", func(t *testing.T) {
		all := asTheyArrive(
			cutReplica{5000, 195_000, 270_000, xOfTime}.scrapes(t, 1, upOfA, 60_000, 300_000),
			cutReplica{40_000, 195_000, 250_000, xOfTime}.scrapes(t, 2, upOfA, 60_000, 300_000))
		if err := newScene(t).revisionOf(all, "sum(x)", 237, 248); err != nil {
			t.Error(err)
		}
	})
	t.Run("two jobs", func(t *testing.T) {
		const otherUp = "up{instance='a',job='k'} "
		y := func(int64) string { return "\ny{instance='a',job='k'} 1" }
		all := asTheyArrive(
			scrapesOfPair(t, cutReplica{15_000, 78_000, 125_000, xOfTime}, cutReplica{8000, 46_000, 99_000, xOfTime}),
			cutReplica{1000, 78_000, 125_000, y}.scrapes(t, 1, otherUp, 15_000, 180_000),
			cutReplica{14_000, 46_000, 99_000, y}.scrapes(t, 2, otherUp, 15_000, 180_000))
		if err := newScene(t).revisionOf(all, "sum(x)", 86, 97); err != nil {
			t.Error(err)
		}
	})
}

// Nothing is late or cut off. The leader stops after 245 s, and its standby scrapes 40 s after it.
func TestARollingRestartOfAPairRevisesNoAnswer(t *testing.T) {
	all := asTheyArrive(
		cutReplica{first: 5000, series: xOfTime}.scrapes(t, 1, upOfA, 60_000, 300_000),
		cutReplica{first: 45_000, series: xOfTime}.scrapes(t, 2, upOfA, 60_000, 400_000))
	if err := newScene(t).revisionOf(all, "sum(x)", 290, 310); err != nil {
		t.Error(err)
	}
}
