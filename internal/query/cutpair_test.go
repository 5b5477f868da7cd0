package query_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
	"vouch/tools/testkit"
)

// A cutReplica scrapes every 15 s. Between two times it keeps its scrapes, and then sends them in order. All times are milliseconds.
type cutReplica struct {
	first, cut, back int64
	series           func(at int64) string // besides up
}

// scrapesOfPair returns what two replicas send in three minutes.
func scrapesOfPair(t *testing.T, pair ...cutReplica) (all []arrival) {
	for n, r := range pair {
		for at := r.first; at < 180_000; at += 15_000 {
			push := arrivals(t, []stint{{series: upOfA + "1" + r.series(at), from: at, to: at, every: 1, as: batch.Batch{HAReplica: batch.HAReplica(n + 1)}}})[0]
			if r.cut <= at && at < r.back {
				push.at = r.back
			}
			all = append(all, push)
		}
	}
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

// revisionOf reports whether a clean answer for one second, asked at another, differs once all has arrived.
func revisionOf(t *testing.T, all []arrival, expr string, at, asked int) error {
	s := newScene(t).playBetween(all, 0, asked)
	first, err := s.Ask(expr, querytest.At(fromStart(at)))
	if err != nil || first.Certificate.Producers.AbsentCount > 0 || int64(first.Certificate.Watermark*1000) < fromStart(at) {
		return nil
	}
	later, err := s.playBetween(all, asked, 180).Ask(expr, querytest.At(fromStart(at)))
	if err == nil && later.Value.String() != first.Value.String() {
		return fmt.Errorf("%s was a clean [%v], and is now [%v]", expr, first.Value, later.Value)
	}
	return err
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
	var symptom error
	if spread, clean := failoverInHistogram(t, 3000, 3).valueAt(`max(h_bucket{path="b"}) - min(h_bucket{path="b"})`, 80); clean && spread != 0 {
		symptom = fmt.Errorf("equal buckets differ by a clean %v", spread)
	}
	testkit.KnownIssue(t, "a-failover-splits-a-histogram", symptom)
}

func TestAStandbysBacklogRevisesNoAnswerIfItsLeaderIsCutOffToo(t *testing.T) {
	series := func(at int64) string { return fmt.Sprint(xOfA, at) }
	all := scrapesOfPair(t, cutReplica{15_000, 78_000, 125_000, series}, cutReplica{23_300, 70_000, 99_000, series})
	testkit.KnownIssue(t, "a-standbys-backlog-revises-an-answer", revisionOf(t, all, "sum(x)", 86, 97))
}

func TestABacklogBeginsNoSeriesBeforeACleanAnswer(t *testing.T) {
	series := func(at int64) string {
		if at < 75_000 {
			return podOfA("stays", 1)
		}
		return podOfA("stays", 1) + podOfA("new", 1)
	}
	all := scrapesOfPair(t, cutReplica{15_000, 50_000, 115_000, series}, cutReplica{first: 24_000, series: series})
	testkit.KnownIssue(t, "a-backlog-begins-a-series-sooner", revisionOf(t, all, "sum(x)", 80, 110))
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
	all := scrapesOfPair(t, cutReplica{15_000, 58_000, 104_000, series}, cutReplica{first: 17_200, series: series})
	newScene(t).playBetween(all, 0, 180).knownToBeNamed("an-ending-during-a-cut-is-named", "sum(count_over_time(x[2m]))", 140)
}
