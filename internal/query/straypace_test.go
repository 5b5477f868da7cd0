package query_test

import (
	"fmt"
	"testing"
	"time"

	"vouch/internal/wire/batch"
)

// A pusher sends one sample into a retired collector's series, and dies. A stray from minutes before must not pass for its interval.
func TestAnOldStrayDoesNotPutOffTheNamingOfAPusher(t *testing.T) {
	for _, hasStray := range []bool{false, true} {
		t.Run(fmt.Sprint("with a stray: ", hasStray), func(t *testing.T) {
			s := newScene(t)
			s.Limits.Retire = 2 * time.Minute
			s.senders["b"] = &sender{series: "x{instance='b'} 1", every: 5}
			s.senders["a"] = &sender{series: "up{instance='a'} 1\nx{instance='a'} 1", every: 15, scrapes: true, stream: batch.Stream(1)}
			s.until(65)
			if hasStray {
				s.send(&sender{}, 52, "x{instance='a'} 1")
			}
			s.until(100)
			delete(s.senders, "a")
			s.until(300)
			s.send(&sender{}, 300, "x{instance='a'} 1")
			s.until(340)
			s.wantNamed(`sum(x)`, 340, true)
		})
	}
}
