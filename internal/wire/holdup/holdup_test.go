package holdup

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestASenderIsStuckAtItsOldestPushThatIsStillRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var set Set
		f := func(wait time.Duration, stuckAt, want uint32) {
			t.Helper()
			time.Sleep(wait)
			set.Note(Sender{Origin: 0xabc, StuckAt: stuckAt, Awaited: true})
			if got := slices.Collect(set.List().All); !slices.Equal(got, []Sender{{Origin: 0xabc, StuckAt: want, Awaited: true}}) {
				t.Errorf("got %v, want it stuck at %d", got, want)
			}
		}
		f(0, 100, 100)
		f(5*time.Second, 100, 100)
		f(5*time.Second, 110, 100)
		f(5*time.Second, 115, 115)
		time.Sleep(2 * keptFor)
		if list := set.List(); list != "" {
			t.Errorf("%q is still listed", list)
		}
	})
}

func TestNoSenderIsLeftOutOfAFullSet(t *testing.T) {
	var set Set
	for origin := range uint32(2 * Most) {
		set.Note(Sender{Origin: 1 + origin, StuckAt: 100 + origin})
	}
	got := slices.Collect(set.List().All)
	if len(got) != Most+1 || !slices.Contains(got, Sender{Origin: Any, StuckAt: 100 + Most}) {
		t.Errorf("it lists %d, or none that stands for the rest", len(got))
	}
}

func TestListsCanBeJoined(t *testing.T) {
	want := []Sender{{Origin: 1, StuckAt: 2}, {Producer: 3, Awaited: true}}
	if got := slices.Collect((ListOf(want[0]) + ListOf(want[1]) + "damaged!").All); !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}
