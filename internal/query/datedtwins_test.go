package query_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

// These twins are made by one model of a Prometheus from two descriptions of what its target measured and what its network did.

// A targetSeries is a series of a target. All times are seconds from the start.
type targetSeries struct {
	series   string
	queue    int
	measured []int // the times that its target gives it. Without any, its scrape dates it
	hidden   int   // how long each measurement takes to be exposed, from the second last on
	from, to int   // when it is there; to is 0 for always
	dropped  bool  // by write_relabel_configs
}

// at returns the time of the sample that a scrape finds.
func (e targetSeries) at(turn int) (_ int, found bool) {
	if turn < e.from || e.to != 0 && turn > e.to {
		return 0, false
	}
	for n, at := range slices.Backward(e.measured) {
		if at <= turn && (n < len(e.measured)-2 || at+e.hidden <= turn) {
			return at, true
		}
	}
	return turn, e.measured == nil
}

// A scraping is a Prometheus and one target. Its up and its count go by queue 0.
type scraping struct {
	every, until int
	first        int // the turn; every if it is 0
	series       []targetSeries
	agent        bool
	lost         func(queue, turn int) bool
	resentAt     int // the turn at which queue 1 sends its last request again, since the reply was lost
}

func (p scraping) arrivals(t *testing.T) (all []arrival) {
	sent := map[string]int{}
	var last []byte
	for turn := cmp.Or(p.first, p.every); turn <= p.until; turn += p.every {
		var queues [2]batch.Batch
		add := func(queue int, line string, at int) {
			s := querytest.Series(t, fromStart(at), 0, line)[0]
			if at != turn {
				s.Floats[0].T += int64(at) // No timer has made it.
			}
			queues[queue].Samples.Add(s.Metric, s.Floats, nil)
		}
		count := 0
		for _, e := range p.series {
			at, found := e.at(turn)
			if !found {
				continue
			}
			count++
			if repeat := sent[e.series] == at; !e.dropped && !(p.agent && repeat) {
				add(e.queue, e.series+"{instance='a',job='j'} 1", at)
			}
			sent[e.series] = at
		}
		add(0, "up{instance='a',job='j'} 1", turn)
		add(0, fmt.Sprint("scrape_samples_post_metric_relabeling{instance='a',job='j'} ", count), turn)
		if turn == p.resentAt {
			all = append(all, arrival{int64(turn) * 1000, last})
		}
		for n, b := range slices.Backward(queues[:]) {
			if len(b.Samples.Times) == 0 || p.lost != nil && p.lost(n, turn) {
				continue
			}
			b.Producer = "a"
			b.Kind = batch.Push
			b.Samples.Digest = b.Samples.SeriesList.Digest()
			all = append(all, arrival{int64(turn) * 1000, b.AppendTo(nil)})
			if n == 1 {
				last = b.AppendTo(nil)
			}
		}
	}
	return all
}

func scrapingTwins(t *testing.T, one, other scraping) *scene {
	return sendTwins(t, one.arrivals(t), other.arrivals(t))
}

// housekept is a container with a queue of its own. Scrapes every 15 s find nothing new of it at 60, 120, 180 and 240 s.
func housekept(then ...int) []targetSeries {
	return []targetSeries{{series: "x", queue: 1, measured: append([]int{11, 22, 43, 62, 81, 103, 122, 141, 163, 182, 201, 223, 242, 261, 283}, then...)}}
}

func lostAt(at int) func(int, int) bool {
	return func(queue, turn int) bool { return queue == 1 && turn == at }
}

// To name both would name every kubelet that an agent scrapes more often than it measures.
func TestAnAgentsLostSampleIsCleanLikeARepeatThatItDropped(t *testing.T) {
	s := scrapingTwins(t,
		scraping{every: 15, until: 330, agent: true, series: housekept(295, 307, 322), lost: lostAt(300)},
		scraping{every: 15, until: 330, agent: true, series: housekept(307, 322)})
	s.want(`sum(count_over_time(x[30s]))`, 320, "1")
}

// To name both would name every small target whose sender has many queues.
func TestALossJustAfterASmallRequestIsSentAgainIsCleanLikeARepeat(t *testing.T) {
	s := scrapingTwins(t,
		scraping{every: 15, until: 330, series: housekept(295, 307, 322), resentAt: 300, lost: lostAt(300)},
		scraping{every: 15, until: 330, series: housekept(307, 322)})
	s.want(`sum(count_over_time(x[30s]))`, 320, "1")
}

// The healthy twin drops a series in just that scrape, and none in the next.
func TestAContainersLostFirstSampleIsNamedThoughNothingElseIsLost(t *testing.T) {
	old := housekept(295, 307, 322)[0]
	old.queue = 0
	early := targetSeries{series: "y", queue: 1, from: 285, measured: []int{280, 293, 308, 324}}
	late := early
	late.from = 300
	unwanted := targetSeries{series: "unwanted", dropped: true, from: 285, to: 285}
	s := scrapingTwins(t,
		scraping{every: 15, until: 330, series: []targetSeries{old, early}, lost: lostAt(285)},
		scraping{every: 15, until: 330, series: []targetSeries{old, late, unwanted}})
	s.wantNamed(`sum(count_over_time(y[1m]))`, 320, true)
	s.wantNamed(`sum(count_over_time(x[1m]))`, 320, false)
}

func TestTheScrapesBeforeAContainersFirstAreNamedIfTheyAreShort(t *testing.T) {
	for _, lostUntil := range []int{0, 285, 315} {
		t.Run(fmt.Sprint(lostUntil), func(t *testing.T) {
			old := housekept(295, 307, 322, 341, 352)[0]
			old.queue = 0
			begun := targetSeries{series: "y", queue: 1, from: 285, measured: []int{280, 293, 308, 324, 339, 351}}
			lost := func(queue, turn int) bool { return queue == 1 && turn <= lostUntil }
			p := scraping{every: 15, until: 360, series: []targetSeries{old, begun}, lost: lost}
			sendAll(t, p.arrivals(t)).wantNamed(`sum(count_over_time(y[5s]))`, 282, lostUntil != 0)
		})
	}
}

// To name both would name a kubelet whenever a container that its sender drops begins just before one that it keeps.
func TestALostFirstSampleBesideDroppedSeriesIsCleanLikeALaterStart(t *testing.T) {
	old := housekept(295, 307, 322)[0]
	old.queue = 0
	early := targetSeries{series: "y", queue: 1, from: 285, measured: []int{280, 293, 308, 324}}
	late := early
	late.from = 300
	s := scrapingTwins(t,
		scraping{every: 15, until: 330, series: []targetSeries{old, early, {series: "unwanted", dropped: true, from: 300}}, lost: lostAt(285)},
		scraping{every: 15, until: 330, series: []targetSeries{old, late, {series: "unwanted", dropped: true, from: 285}}})
	s.want(`sum(count_over_time(y[1m]))`, 320, "2")
}

func TestAContainersLostFirstSampleIsNamedIfItsRequestIsMissed(t *testing.T) {
	begun := targetSeries{series: "y", queue: 1, from: 285, measured: []int{280, 293, 308, 324}}
	p := scraping{every: 15, until: 330, series: append(housekept(295, 307, 322), begun), lost: lostAt(285)}
	sendAll(t, p.arrivals(t)).wantNamed(`sum(count_over_time(y[5s]))`, 282, true)
}

func TestALossThatOutlastsItsSeriesIsNamedToItsEnd(t *testing.T) {
	x := targetSeries{series: "x"}
	for turn := 30; turn <= 900; turn += 30 {
		x.measured = append(x.measured, turn-2-turn%7)
	}
	other := x
	other.series = "y"
	other.queue = 1
	lost := func(queue, turn int) bool { return queue == 0 && 300 < turn && turn < 810 }
	p := scraping{every: 30, until: 900, series: []targetSeries{x, other}, lost: lost}
	sendAll(t, p.arrivals(t)).wantNamed(`sum(count_over_time(x[30s]))`, 780, true)
}

func TestAnAgentsFirstDroppedRepeatIsNamedLikeALoss(t *testing.T) {
	s := scrapingTwins(t,
		scraping{every: 15, until: 90, agent: true, series: housekept()},
		scraping{every: 15, until: 90, series: []targetSeries{{series: "x", queue: 1, measured: []int{11, 22, 43, 53, 62, 81}}}, lost: lostAt(60)})
	s.wantNamed(`sum(count_over_time(x[30s]))`, 75, true)
}

func TestASeriesThatHasOnceBeenExposedLateIsWaitedFor(t *testing.T) {
	x := targetSeries{series: "x", measured: []int{52, 105, 171, 228, 287, 308, 410, 472, 529, 590, 607}}
	s := sendAll(t, scraping{every: 60, until: 600, series: []targetSeries{x}}.arrivals(t))
	s.until(655)
	a, err := s.Ask(`sum(x)`, querytest.At(s.Now()))
	if err == nil && a.Certificate.Producers.AbsentCount == 0 && int64(a.Certificate.Watermark*1000) >= fromStart(607) {
		t.Errorf("a clean answer covers the time of a sample that is still to come: %+v", a)
	}
	s.want(`sum(x)`, 655, "1", staleness(5*time.Minute))
}

// To wait for both would make every answer about a kubelet that is scraped each minute stale.
func TestASampleThatIsExposedLateIsNotWaitedForLikeOneThatIsNotMeasuredYet(t *testing.T) {
	const until = 300
	usual := []int{52, 105, 171, 228, 287}
	s := scrapingTwins(t,
		scraping{every: 60, until: until, series: []targetSeries{{series: "x", measured: slices.Concat(usual, []int{298, 305}), hidden: 50}}},
		scraping{every: 60, until: until, series: []targetSeries{{series: "x", measured: slices.Concat(usual, []int{350})}}})
	s.until(355)
	a, err := s.Ask(`sum(x)`, querytest.At(s.Now()))
	if err != nil || a.Certificate.Producers.AbsentCount > 0 || int64(a.Certificate.Watermark*1000) != fromStart(315) {
		t.Errorf("the answer is %+v, and the error %v", a, err)
	}
}

func TestAContainerThatEndsBesideDroppedSeriesIsNamedLikeAStalledOne(t *testing.T) {
	ending, staying := housekept(295, 307, 322), housekept(295, 307, 322)
	ending[0].to = 285
	s := scrapingTwins(t,
		scraping{every: 15, until: 360, series: append(ending, targetSeries{series: "unwanted", dropped: true})},
		scraping{every: 15, until: 360, series: append(staying, targetSeries{series: "unwanted", dropped: true, to: 285}),
			lost: func(queue, turn int) bool { return queue == 1 && turn > 285 }})
	s.wantNamed(`sum(x)`, 360, true)
}

// To withhold both would refuse a slow job's groups whenever it has a new target.
func TestATargetThatIsScrapedOnceIsNamedAndShownLikeASlowOne(t *testing.T) {
	s := scrapingTwins(t,
		scraping{every: 5, first: 30, until: 80, series: []targetSeries{{series: "x"}}, lost: func(_, turn int) bool { return turn > 30 }},
		scraping{every: 300, first: 30, until: 80, series: []targetSeries{{series: "x"}}})
	s.senders["b"] = &sender{series: "x{instance='b'} 1", every: 5}
	s.until(80)
	s.want(`sum(x)`, 80, "2; a absent")
}

// Its labels are those of a target, but no scrape has its timestamp or counts it.
func TestARecordedSeriesThatStopsAfterOneSampleIsNamedAndShownLikeASlowOne(t *testing.T) {
	const recorded = "x{instance='a',job='j'} 1"
	target := stint{from: 5000, to: 90_000, every: 5000,
		series: "up{instance='a',job='j'} 1\ny{instance='a',job='j'} 1\nscrape_samples_post_metric_relabeling{instance='a',job='j'} 1"}
	s := twins(t,
		[]stint{target, {series: recorded, from: 31_234, to: 90_000, every: 5000, lost: turnsAfter(31_234)}},
		[]stint{target, {series: recorded, from: 31_234, to: 90_000, every: 300_000}})
	s.want(`sum(x)`, 90, `1; a absent {__name__="x"}`)
}

func TestAScrapedSeriesThatStopsAfterOneSampleIsWithheld(t *testing.T) {
	for back, want := range map[int]string{45: `incomplete; a gap {__name__="x"}`, 1000: `incomplete; a absent {__name__="x"}`} {
		t.Run(fmt.Sprint(back), func(t *testing.T) {
			p := scraping{every: 5, until: min(back, 60), series: []targetSeries{{series: "y"}, {series: "x", queue: 1, from: 30}},
				lost: func(queue, turn int) bool { return queue == 1 && 30 < turn && turn < back }}
			sendAll(t, p.arrivals(t)).want(`sum(x)`, 40, want)
		})
	}
}
