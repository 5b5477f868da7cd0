package query_test

import (
	"fmt"
	"testing"
)

// The series has a job of its own, as with honor_labels, so nothing shows which target it has. The last scrape before the loss
// was saved without it, and the failure begins intervals later. The shard writes a marker only if that scrape stated its interval.
func TestASeriesOfAnotherJobFailsWithATargetThatItsCollectorNoLongerKnows(t *testing.T) {
	for _, stated := range []bool{false, true} {
		t.Run(fmt.Sprint(stated), func(t *testing.T) {
			s, up := newScene(t, `sum(x)`), "up{instance='a',job='j'} "
			c := &sender{series: up + "1\nx{instance='a',job='pushed'} 1", every: 30, scrapes: true, stream: 1}
			s.senders["c"], s.senders["b"] = c, &sender{series: "x{instance='b'} 1", every: 5}
			s.until(149)
			delete(s.senders, "c")
			s.until(150)
			if stated {
				s.scraped(c, 150, 145, up+"1")
			} else {
				s.send(c, 150, up+"1")
			}
			s.until(250)
			s.senders["c"], c.epoch, c.seq, c.series = c, 0, 0, up+"0"
			s.until(900)
			for _, at := range []int{170, 200, 380, 880} {
				s.wantNamed(`sum(x)`, at, true)
			}
			c.series = up + "1"
			s.until(1000)
			s.wantNamed(`sum(x)`, 990, false)
		})
	}
}
