package query_test

import (
	"testing"
	"time"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/refusal"
)

// Such a producer never counts against coverage, but must not leave a result that has nobody else empty.
func TestAProducerThatIsDownBeforeItsNextSampleIsDueWithholdsItsOwnGroup(t *testing.T) {
	s := newScene(t)
	s.Limits.Down = time.Minute
	s.senders["a"] = &sender{series: "x{instance='a'} 1", every: 120}
	s.until(480)
	delete(s.senders, "a")
	s.until(590)
	s.want(`sum(x)`, 590, "1")
	s.until(900)
	if a, _ := s.Ask(`sum(x) or vector(0)`, querytest.At(s.Now())); a.Certificate.Refused != refusal.Incomplete {
		t.Errorf("got %v, with %+v", a.Value, a.Certificate.Producers)
	}
}
