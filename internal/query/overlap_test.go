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

const (
	upOfA = "up{instance='a',job='j'} "
	xOfA  = "\nx{instance='a',job='j'} "
)

func (s *scene) knownToBeNamed(entry, expr string, at int) {
	s.t.Helper()
	a, err := s.Ask(expr, querytest.At(fromStart(at)), querytest.MinCoverage(0))
	if err != nil {
		s.t.Fatal(err)
	}
	if a.Certificate.Producers.AbsentCount > 0 {
		err = fmt.Errorf("%s names %v", expr, a.Certificate.Producers.Absent)
	}
	testkit.KnownIssue(s.t, entry, err)
}

func TestARemovalIsNamedIfAnotherUnlabelledScraperHasJustBegun(t *testing.T) {
	const scrape = upOfA + "1" + xOfA + "1"
	old := stint{series: scrape, from: 10_000, to: 100_000, every: 10_000}
	next := stint{series: scrape, from: 107_000, to: 107_000, every: 1}
	marked := func(t *testing.T, markers string, scrapers ...stint) *scene {
		s := newScene(t).play(arrivals(t, append(scrapers, stint{series: markers, from: 110_000, to: 110_000, every: 1})))
		s.until(116)
		return s
	}
	t.Run("a move", func(t *testing.T) {
		marked(t, upOfA+"stale"+xOfA+"stale", old, next).wantNamed(`sum(x)`, 111, true)
	})
	t.Run("a removal that is out of turn", func(t *testing.T) {
		between := stint{series: scrape, from: 7000, to: 107_000, every: 10_000}
		marked(t, upOfA+"stale"+xOfA+"stale", between).wantNamed(`sum(x)`, 111, false)
	})
	t.Run("a plain removal", func(t *testing.T) {
		marked(t, upOfA+"stale"+xOfA+"stale", old).wantNamed(`sum(x)`, 111, false)
	})
}

// Both date their scrapes alike, until the collector's times move. The Prometheus joins at 100 s, and is the first to see y.
func TestAPrometheusOnACollectorsScheduleIsAScraper(t *testing.T) {
	const never, yOfA = 0, "\ny{instance='a',job='j'} "
	for _, arrives := range []string{"before the collector", "later"} { // Senders take turns by their names.
		for _, moves := range []int{never, 40, 100, 110, 120, 130, 150, 160, 170} {
			for _, by := range []int{-1, 1} {
				t.Run(fmt.Sprintf("%s, moved by %d at %d", arrives, by, moves), func(t *testing.T) {
					s := newScene(t)
					collector := &sender{series: upOfA + "1" + xOfA + "1", every: 10, delay: 1, stream: 1, scrapes: true}
					prometheus := &sender{series: upOfA + "1" + xOfA + "2", every: 10, delay: 1}
					s.senders["collector"] = collector
					for now := 10; now <= 240; now += 10 {
						s.until(now)
						if now == moves {
							collector.delay -= by
						}
						switch now {
						case 90:
							s.senders[arrives] = prometheus
						case 150:
							prometheus.series += yOfA + "2"
						case 160:
							collector.series += yOfA + "1"
						}
					}
					s.wantScrapes("up", 215, 21)
					s.wantScrapes("x", 215, 21)
					shown, _ := s.valueAt(`x`, 165) // The series begins when the sender that has the turn sees it.
					s.wantScrapes("y", 215, map[float64]float64{1: 5, 2: 6}[shown])
				})
			}
		}
	}
}

func TestALatePrometheusOnACollectorsFormerScheduleCountsNoScrapeTwice(t *testing.T) {
	const scrape = upOfA + "1" + xOfA + "1"
	for _, lag := range []int{10, 30, 200} {
		t.Run(fmt.Sprint(lag), func(t *testing.T) {
			s := newScene(t)
			s.senders["collector"] = &sender{series: scrape, every: 10, stream: 1, scrapes: true}
			s.until(40)
			s.senders["collector"].delay = 1
			s.until(290)
			s.senders["prometheus"] = &sender{series: scrape, every: 10, delay: lag}
			s.until(400)
			s.wantScrapes("up", 385, 38)
			s.wantScrapes("x", 385, 38)
		})
	}
}

func TestACollectorsScrapeJustAfterWhatPassedForItsCopyIsNotCountedTwice(t *testing.T) {
	s := newScene(t)
	const scrape = upOfA + "1" + xOfA + "1"
	collector := &sender{series: scrape, every: 10, stream: 1, scrapes: true}
	s.senders["collector"] = collector
	s.until(95)
	s.senders = map[string]*sender{"prometheus": {series: scrape, every: 10}}
	s.until(101)
	collector.seq++
	late := batch.Batch{Kind: batch.Sequenced, Stream: 1, Epoch: collector.epoch, Seq: collector.seq, Seal: s.Now()}
	s.sendInTurn(arrivals(t, []stint{{series: scrape, from: 100_004, to: 100_004, every: 1, as: late}}))
	s.senders["collector"] = collector
	s.until(200)
	s.wantScrapes("up", 185, 18)
	s.wantScrapes("x", 185, 18)
}

// joinWithLateUp has a Prometheus without a replica label join a replica's target at 102 s. Its up comes some milliseconds after its x.
func joinWithLateUp(t *testing.T, every, lag int64) []arrival {
	ups := arrivals(t, []stint{{series: upOfA + "1", from: 102_000, to: 200_000, every: every}})
	for i := range ups {
		ups[i].at += lag
	}
	all := append(ups, besideAReplica(t, stint{series: xOfA + "1", from: 102_000, to: 200_000, every: every})...)
	slices.SortStableFunc(all, func(a, b arrival) int { return cmp.Compare(a.at, b.at) })
	return all
}

func besideAReplica(t *testing.T, other stint) []arrival {
	return arrivals(t, []stint{{series: upOfA + "1" + xOfA + "1", from: other.every, to: 200_000, every: other.every, as: batch.Batch{HAReplica: 1}}, other})
}

func TestTwoScrapesThatComeBeforeTheirSendersFirstUpAreNotCountedTwice(t *testing.T) {
	for _, every := range []int64{4000, 5000} {
		t.Run(fmt.Sprint(every), func(t *testing.T) {
			newScene(t).play(joinWithLateUp(t, every, 8500)).wantScrapes("x", 160, float64(160_000/every))
		})
	}
}

// A stray push must be shown, and names nobody.
func TestAFirstPieceIsShownLikeAStrayPushUntilItsUpComes(t *testing.T) {
	joins := joinWithLateUp(t, 30_000, 25_000)
	strays := besideAReplica(t, stint{series: xOfA + "1", from: 102_000, to: 102_000, every: 30_000})
	beforeUp := slices.IndexFunc(joins, func(a arrival) bool { return a.at == 127_000 })
	wantTwins(t, joins[:beforeUp], slices.DeleteFunc(slices.Clone(strays), func(a arrival) bool { return a.at >= 127_000 }))
	t.Run("a stray", func(t *testing.T) { newScene(t).play(strays).wantScrapes("x", 120, 5) })
	t.Run("a scraper", func(t *testing.T) { newScene(t).play(joins).wantNamed(`sum(count_over_time(x[1m]))`, 120, true) })
}

func (s *scene) wantScrapes(metric string, at int, want float64) {
	s.t.Helper()
	if count, clean := s.valueAt("sum(count_over_time("+metric+"[10m]))", at); !clean || count != want {
		s.t.Errorf("%v scrapes of %s count as %v, and clean is %v", want, metric, count, clean)
	}
}

func TestThePresentIsCleanWhileAStandbyDrainsItsBacklog(t *testing.T) {
	const before, after = upOfA + "1" + xOfA + "1", upOfA + "1\nx{instance='a',job='j',k='2'} 1"
	leader, standby := batch.Batch{HAReplica: 1}, batch.Batch{HAReplica: 2}
	backlog := arrivals(t, []stint{{series: before, from: 53_000, to: 53_000, every: 1, as: standby}})
	backlog[0].at = 701_000
	s := newScene(t).play(append(arrivals(t, []stint{
		{series: before, from: 10_000, to: 90_000, every: 10_000, as: leader},
		{series: before, from: 13_000, to: 43_000, every: 10_000, as: standby},
		{series: after + xOfA + "stale", from: 100_000, to: 100_000, every: 1, as: leader},
		{series: after, from: 110_000, to: 700_000, every: 10_000, as: leader},
	}), backlog...))
	s.until(703)
	s.want(`sum(x)`, 695, "1")
}
