package query_test

import (
	"fmt"
	"testing"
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
