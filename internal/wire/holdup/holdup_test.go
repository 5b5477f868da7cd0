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
			if got := slices.Collect(set.Some(PerTick).All); !slices.Equal(got, []Sender{{0xabc, want, true}}) {
				t.Errorf("got %v, want it stuck at %d", got, want)
			}
		}
		f(0, 100, 100)
		f(5*time.Second, 100, 100)
		f(5*time.Second, 110, 100)
		f(5*time.Second, 115, 115)
		time.Sleep(2 * keptFor)
		if list := set.Some(PerTick); list != "" {
			t.Errorf("%q is still listed", list)
		}
	})
}
