package holdup

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestAGatewayThatHasGoneHoldsUpItsOwnSendersForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const own, shared, others = 1, 3, 5
		var s Set
		report := func() Sender {
			s.HearGateway("dies", ListOf(Sender{Origin: own}, Sender{Origin: shared}), time.Now())
			return Sender{Origin: own, StuckAt: uint32(time.Now().Unix()), Stranded: true}
		}
		wantAfter := func(seconds int, want ...Sender) {
			t.Helper()
			var got []Sender
			for range seconds {
				time.Sleep(time.Second)
				s.HearGateway("lives", ListOf(Sender{Origin: others}, Sender{Origin: shared}), time.Now())
				got = slices.Collect(s.List().All)
			}
			if !slices.Equal(got, want) {
				t.Errorf("got %+v, want %+v", got, want)
			}
		}
		stranded := report()
		wantAfter(3)
		wantAfter(1, stranded)
		wantAfter(89, stranded)
		wantAfter(1)
		stranded = report()
		wantAfter(30, stranded)
		s.HearGateway("dies", "", time.Now())
		wantAfter(1)
	})
}
