package retention

import (
	"testing"
	"time"
)

const oneDay = 24 * time.Hour

const oneYear = 365 * oneDay

func TestOnlyAnOperatorShortensTheRetention(t *testing.T) {
	given := func(age time.Duration) *Flags { return &Flags{Age: age} }
	forgot, joined := &Flags{Age: oneDay, AgeFrom: Defaulted}, &Flags{Age: time.Hour, AgeFrom: Inherited, Joined: true}
	f := func(name string, had, want time.Duration, members ...*Flags) {
		if got, _ := (&Policy{age: had}).Decide(members); got != want {
			t.Errorf("%s: it went from %s to %s, want %s", name, had, got, want)
		}
	}
	f("a forgotten flag", oneYear, oneYear, forgot)
	f("one founder without the flag", oneYear, oneYear, given(oneDay), forgot)
	f("a member that is away", oneYear, oneYear, given(oneDay), nil)
	f("halfway through a restart", oneYear, oneYear, given(oneDay), given(oneYear))
	f("only joined servers are left", oneYear, oneYear, joined, joined)
	f("raised on one", time.Hour, oneYear, joined, nil, given(oneYear))
	f("raised to for ever", oneDay, 0, given(0), given(oneDay))
	f("lowered on every founder", 0, oneDay, given(oneDay), given(oneDay), joined)
	own := &Flags{Age: oneDay, Joined: true}
	f("one joined server's flag, once the founders are gone", oneYear, oneYear, own, joined, joined)
	f("lowered on every server, once the founders are gone", oneYear, oneDay, own, own)
	f("lowered on the last founder too", oneYear, oneDay, own, joined, given(oneDay))
}

func TestOneJoinedServersLimitOnSizeDoesNotLowerTheOthers(t *testing.T) {
	small := &Flags{Bytes: 5, Joined: true}
	for inherited, want := range map[int64]int64{0: 0, 1: 5, 9: 9} {
		joined := &Flags{Bytes: inherited, BytesFrom: Inherited, Joined: true}
		if got := joined.bytesAmong([]*Flags{joined, small}); got != want {
			t.Errorf("having inherited %d, its limit is %d, want %d", inherited, got, want)
		}
	}
}

func TestTheFoundersLastLimitOnSizeOutlivesThem(t *testing.T) {
	given := Flags{Bytes: 1, BytesFrom: Inherited, Joined: true}
	join := func() *Policy { return New(t.TempDir(), given) }
	f := func(when string, s *Policy, want int64, others ...*Flags) {
		if got := s.Bytes(append([]*Flags{s.Own()}, others...)); got != want {
			t.Errorf("%s, the limit is %d, want %d", when, got, want)
		}
	}
	s := join()
	f("once a founder has raised it", s, 9, &Flags{Bytes: 9})
	f("once that has gone", s, 9)
	s = New(s.dir, given)
	f("after a restart", s, 9)
	f("on a server that has missed all that", join(), 9, s.Own())
	f("until that has heard of it", join(), 0, nil, &Flags{Bytes: 5, Joined: true})
}

func TestAServerThatJoinedGoesByTheFoundersLimitOnSize(t *testing.T) {
	joined := &Flags{Bytes: 1, BytesFrom: Inherited}
	f := func(want int64, others ...*Flags) {
		t.Helper()
		if got := joined.bytesAmong(append(others, joined)); got != want {
			t.Errorf("its limit is %d, want %d", got, want)
		}
	}
	f(9, &Flags{Bytes: 5}, &Flags{Bytes: 9}, nil)
	f(0, &Flags{BytesFrom: Defaulted})
	f(0, nil)
	f(1, joined)
}
