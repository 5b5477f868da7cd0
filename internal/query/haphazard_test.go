package query_test

import (
	"fmt"
	"testing"

	"vouch/internal/query/querytest"
)

// A script pushes a host's series now and then, with an up. Its pauses are no interval, so they make good nothing that the collector lacks.
func TestAPusherWithNoScheduleHidesNoDeathOfACollector(t *testing.T) {
	for _, pushes := range [][]int{{33, 77, 181}, {33, 181}, {12, 101, 186}} {
		t.Run(fmt.Sprint(pushes), func(t *testing.T) {
			s, series := newScene(t, `sum(x)`), "up{instance='a',job='j'} 1\nx{instance='a',job='j'} 1"
			s.senders["c"] = &sender{series: series, every: 5, scrapes: true, stream: 1}
			s.senders["b"] = &sender{series: "x{instance='b'} 1", every: 5}
			script := &sender{series: series}
			for _, at := range pushes {
				s.until(at)
				s.send(script, at, series)
			}
			s.until(190)
			s.wantNamed(`sum(count_over_time(x[3m]))`, 185, false)
			delete(s.senders, "c")
			s.until(215)
			s.wantNamed(`sum(x)`, 210, true)
			s.until(900)
			s.wantNamed(`sum(count_over_time(x[30s]))`, 210, true)
		})
	}
}

// A new pusher may take a minute over its second sample. But a collector has shown how often these series are due.
func TestOnePushedScrapeCompletesASilentCollectorsHostForOneInterval(t *testing.T) {
	s, series := newScene(t, `sum(x)`), "up{instance='a',job='j'} 1\nx{instance='a',job='j'} 1"
	s.senders["c"] = &sender{series: series, every: 15, scrapes: true, stream: 1}
	s.senders["b"] = &sender{series: "x{instance='b'} 1", every: 5}
	s.until(106)
	delete(s.senders, "c")
	s.until(161)
	s.send(&sender{}, 138, "y{instance='a',job='j'} 1")
	s.send(&sender{}, 153, series)
	s.until(195)
	if a, err := s.Ask(`sum(x)`, querytest.At(fromStart(180)), querytest.MinCoverage(1)); err == nil && len(a.Certificate.Withheld) == 0 {
		t.Errorf("two intervals after the push, %v is shown", a.Value)
	}
}

func TestAPushDoesNotMakeGoodTheSilenceAfterACollectorsFirstScrape(t *testing.T) {
	s, series := newScene(t, `sum(x)`), "up{instance='a',job='j'} 1\nx{instance='a',job='j'} 1"
	s.senders["b"] = &sender{series: "x{instance='b'} 1", every: 5}
	s.until(101)
	s.senders["c"] = &sender{series: series, every: 5, scrapes: true, stream: 1}
	s.until(106)
	delete(s.senders, "c")
	s.until(149)
	s.send(&sender{}, 148, series)
	s.until(152)
	s.wantNamed(`sum(x)`, 135, true)
}
