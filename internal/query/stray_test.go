package query_test

import (
	"testing"

	"vouch/internal/query/querytest"
)

// A Prometheus sends its backlog after a collector has taken over its target. In that backlog x ends, minutes before.
func TestAMarkerFromBeforeACollectorHadItsSeriesIsSaved(t *testing.T) {
	const up, x = "up{instance='a',job='j'} ", "\nx{instance='a',job='j'} "
	for name, sentEarlier := range map[string]bool{"all is late": false, "its end is late": true} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			s.senders["other"] = &sender{series: "y{instance='a',job='other'} 1", every: 10}
			s.until(45)
			if sentEarlier {
				s.pushEvery(21, 10, up+"1 1 1"+x+"7 7 7")
			}
			s.until(200)
			s.senders["a"] = &sender{series: up + "1" + x + "1", every: 10, scrapes: true}
			s.until(240)
			s.pushEvery(21, 10, up+"1x17"+x+"7 7 7 7 stale")
			s.until(300)
			a, err := s.Ask(`sum(x)`, querytest.At(fromStart(100)), querytest.MinCoverage(0))
			if err != nil || a.Value.String() != "" || a.Certificate.Producers.AbsentCount > 0 {
				t.Errorf("after its end, x is %v and names %v (%v)", a.Value, a.Certificate.Producers.Absent, err)
			}
		})
	}
}

// A collector that states no interval has lost every other scrape of x, and the stale marker of the next. A gateway brings that.
func TestAMarkerOnItsCollectorsScheduleIsSaved(t *testing.T) {
	s := newScene(t)
	collector := &sender{scrapes: true}
	for at := 10; at <= 80; at += 10 {
		s.until(at)
		text := "y{instance='a'} 1"
		if at%20 == 10 {
			text += "\nx{instance='a'} 1"
		}
		s.send(collector, at, text)
	}
	s.until(82)
	s.pushEvery(80, 10, "x{instance='a'} stale")
	a, err := s.Ask(`x`, querytest.At(fromStart(80)), querytest.MinCoverage(0))
	if err != nil || a.Value.String() != "" {
		t.Errorf("after its end, x is %v (%v)", a.Value, err)
	}
}
