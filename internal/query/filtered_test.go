package query_test

import (
	"testing"

	"vouch/internal/wire/batch"
)

// endingAfterFilter exports some series every time and a rare one twice. Then y ends.
func endingAfterFilter(t *testing.T, steady, rare string) *scene {
	const y = "\ny{instance='a',job='j'} 1"
	s := newScene(t)
	exporter := &sender{every: 10, stream: 1}
	s.senders["a"] = exporter
	for n, more := range []string{rare, "", "", "", "", "", rare + y, y, y, y, ""} {
		exporter.series = steady + more
		s.until(10 * (n + 1))
	}
	s.until(180)
	return s
}

func TestAnExporterThatFiltersZerosDoesNotPassForOneThatSplits(t *testing.T) {
	const steady = upOfJ + "1" + xOfJ + "1\nscrape_duration_seconds{instance='a',job='j'} 1"
	endingAfterFilter(t, steady, "\nscrape_series_added{instance='a',job='j'} 1").wantNamed(`sum(y)`, 170, false)
}

func TestAContainerThatItsSenderDropsIsNoLossOfTheNext(t *testing.T) {
	old := housekept(295, 307, 322)[0]
	old.queue = 0
	dropped := targetSeries{series: "init", dropped: true, from: 255, to: 285}
	next := targetSeries{series: "y", queue: 1, from: 300, measured: []int{293, 308, 324}}
	p := scraping{every: 15, until: 330, series: []targetSeries{old, dropped, next}}
	sendAll(t, p.arrivals(t)).knownToBeNamed("dropped-series-pass-for-missing-ones", `sum(count_over_time(y[1m]))`, 320)
}

// The second replica drops m from 60 s, and is down while y ends at 100 s.
func TestAMetricThatAReplicaDropsKeepsNoOtherNamed(t *testing.T) {
	const m, y = "m{instance='a',job='j'} 1", "y{instance='a',job='j'} "
	first, second := batch.Batch{HAReplica: 1}, batch.Batch{HAReplica: 2}
	s := newScene(t).play(arrivals(t, []stint{
		{series: scrapeOfA + "\n" + m, from: 5000, to: 200_000, every: 5000, as: first},
		{series: y + "1", from: 5000, to: 95_000, every: 5000, as: first},
		{series: y + "stale", from: 100_000, to: 100_000, every: 1, as: first},
		{series: scrapeOfA + "\n" + y + "1", from: 7000, to: 92_000, every: 5000, as: second},
		{series: m, from: 7000, to: 57_000, every: 5000, as: second},
		{series: scrapeOfA, from: 122_000, to: 200_000, every: 5000, as: second},
	}))
	s.want(`sum(y)`, 180, "0 series")
}

// The exporter sends the duration only of a slow scrape.
func TestAnExporterThatFiltersDurationsPassesForOneThatSplitsOnlyOnceItSendsSome(t *testing.T) {
	const steady = upOfJ + "1" + xOfJ + "1\nscrape_series_added{instance='a',job='j'} 0"
	t.Run("never slow", func(t *testing.T) { endingAfterFilter(t, steady, "").wantNamed(`sum(y)`, 170, false) })
	t.Run("slow twice", func(t *testing.T) {
		s := endingAfterFilter(t, steady, "\nscrape_duration_seconds{instance='a',job='j'} 9")
		s.wantNamed(`sum(y)`, 170, true)
	})
}
