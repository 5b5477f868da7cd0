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

func TestADeadGatewayIsMissedThoughAnotherServesTheSameAddress(t *testing.T) {
	for witness, missed := range map[uint32]int{HashOf("another"): 1, HashOf("h"): 0, NoWitness: 0, 0: 0} {
		synctest.Test(t, func(t *testing.T) {
			var s Set
			s.HearGateway("dies", ListOf(Sender{Origin: 1, StuckAt: HashOf("h")}), time.Now())
			time.Sleep(time.Minute)
			s.HearGateway("lives", ListOf(Sender{Origin: 1, StuckAt: witness}), time.Now())
			if gone := s.Gone(); len(gone) != missed {
				t.Errorf("beside the witness %d, these are missed: %v", witness, gone)
			}
		})
	}
}

func TestARestartNeitherEndsNorRenewsTheExcuseOfADeadGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		steady, restarting := new(Set), new(Set)
		for _, s := range []*Set{steady, restarting} {
			s.HearGateway("dies", ListOf(Sender{Origin: 1}), time.Now())
		}
		for range 30 {
			time.Sleep(5 * time.Second)
			saved := restarting.SaveGateways()
			steady.Gone()
			restarting = new(Set)
			restarting.LoadGateways(saved)
			time.Sleep(time.Second)
			if got, want := restarting.List(), steady.List(); got != want {
				t.Fatalf("got %q, want %q", got, want)
			}
		}
	})
}

func TestAGatewayThatDiesWithTheServersIsMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var before, after Set
		before.HearGateway("dies", ListOf(Sender{Origin: 1}), time.Now())
		own := ListOf(Sender{Origin: 1, StuckAt: uint32(time.Now().Unix()), Stranded: true})
		after.LoadGateways(before.SaveGateways())
		for _, want := range []List{"", own, own, ""} {
			if got := after.List(); got != want {
				t.Fatalf("got %q, want %q", got, want)
			}
			time.Sleep(time.Minute)
		}
	})
}

func TestAGatewayIsStillMissedIfAnotherHasItsSendersAndMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s Set
		s.HearGateway("removed", ListOf(Sender{Origin: 1, StuckAt: max(HashOf("a"), HashOf("b"))}), time.Now())
		time.Sleep(time.Minute)
		s.HearGateway("has both", ListOf(Sender{Origin: 1, StuckAt: min(HashOf("a"), HashOf("b"))}), time.Now())
		if gone := s.Gone(); len(gone) != 1 || gone[0].Name != "removed" {
			t.Errorf("%v are missed, but one address cannot show which senders have moved", gone)
		}
	})
}

func TestAHostThatDiesWithItsGatewayIsExcusedForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s Set
		alive, dead := Sender{Origin: 1, StuckAt: HashOf("alive")}, Sender{Origin: 2, StuckAt: HashOf("dead")}
		s.HearGateway("old name", ListOf(alive, dead), time.Now())
		time.Sleep(time.Minute)
		s.HearGateway("new name", ListOf(alive), time.Now())
		if waiting := s.behindGone(); len(waiting) != 1 || waiting[0].Origin != dead.Origin {
			t.Errorf("it excuses %v, but the host may only have lost its gateway", waiting)
		}
	})
}

func TestASenderThatWasLetGoIsStrandedAtAGatewayThatHangs(t *testing.T) {
	const origin = 1
	for _, itsLastReport := range []List{ListOf(Sender{Origin: origin, StuckAt: 7}), ListOf(Sender{Origin: origin, StuckAt: 7, Roams: true, Left: true}), ""} {
		synctest.Test(t, func(t *testing.T) {
			var server Set
			lives := Set{KeptFor: ServedFor}
			lives.Note(Sender{Origin: origin, StuckAt: 7})
			lives.NoteLeft(origin)
			server.HearGateway("hangs", itsLastReport, time.Now())
			went := uint32(time.Now().Unix())
			wantAfter := func(d time.Duration, allHeard bool, want ...Sender) {
				t.Helper()
				time.Sleep(d)
				server.HearGateway("lives", lives.List(), time.Now())
				if got := slices.Collect(server.List().All); !slices.Equal(got, want) || server.HearsAllGateways() != allHeard {
					t.Errorf("got %+v, want %+v; all are heard: %t", got, want, server.HearsAllGateways())
				}
			}
			wantAfter(time.Second, true)
			wantAfter(1500*time.Millisecond, false)
			stranded := []Sender{{Origin: origin, StuckAt: went, Stranded: true}, {Origin: origin, StuckAt: went + 3, Stranded: true}}
			wantAfter(time.Minute, false, stranded...)
			lives.Note(Sender{Origin: origin, StuckAt: 7}) // It may be another sender behind that address.
			if itsLastReport == "" {
				stranded = nil
			}
			wantAfter(time.Second, false, stranded...)
			wantAfter(goneKeptFor, true)
		})
	}
}

func TestAnOriginThatWasLetGoLongAgoIsServedLikeAnyOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		served, sender := Set{KeptFor: ServedFor}, Sender{Origin: 1, StuckAt: 7}
		served.Note(sender)
		served.NoteLeft(sender.Origin)
		time.Sleep(ServedFor + time.Second)
		served.Note(sender)
		if got := served.List(); got != ListOf(sender) {
			t.Errorf("got %+v", slices.Collect(got.All))
		}
	})
}
