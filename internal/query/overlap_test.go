package query_test

import (
	"fmt"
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

func TestAPrometheusOnACollectorsScheduleIsAScraper(t *testing.T) {
	const entry, scrape = "a-prometheus-on-a-collectors-schedule", upOfA + "1" + xOfA + "1"
	s := newScene(t)
	collector := &sender{series: scrape, every: 10, stream: 1, scrapes: true}
	s.senders["collector"] = collector
	s.until(40)
	collector.delay = 1
	s.until(90)
	s.senders["prometheus"] = &sender{series: scrape, every: 10}
	for _, name := range []string{"prometheus", "collector"} {
		s.until(int(s.Now()-epoch)/1000 + 10)
		s.senders[name].series += "\ny{instance='a',job='j'} 1"
	}
	s.until(127)
	var symptom error
	if count, clean := s.valueAt(`sum(count_over_time(y[1m]))`, 120); clean && count != 2 {
		symptom = fmt.Errorf("two scrapes are a clean %v", count)
	}
	testkit.KnownIssue(t, entry, symptom)
	s.until(200)
	s.knownToBeNamed(entry, `sum(y)`, 180)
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
	s.knownToBeNamed("a-draining-standby-names-the-present", `sum(x)`, 695)
}
