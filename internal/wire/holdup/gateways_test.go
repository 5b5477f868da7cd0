package holdup

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"vouch/tools/testkit"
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

func TestADeadGatewayIsMissedThoughAnotherServesTheSameAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s Set
		behindNAT := ListOf(Sender{Origin: 1})
		s.HearGateway("dies", behindNAT, time.Now())
		time.Sleep(time.Minute)
		s.HearGateway("lives", behindNAT, time.Now())
		var symptom error
		if len(s.Gone()) == 0 {
			symptom = errors.New("the dead gateway is not missed, so it neither pages nor excuses its hosts")
		}
		testkit.KnownIssue(t, "a-dead-gateway-goes-unnoticed", symptom)
	})
}
