package exact

import (
	"context"
	"testing"
	"testing/synctest"
)

func TestABusyServerLendsNothing(t *testing.T) {
	if _, ok := NewBudget(Config{Slots: 3, Reserve: 2, Busy: func() bool { return true }}).Borrow(); ok {
		t.Error("it has lent a core")
	}
}

func TestAnIdleServerLendsAllButOneCore(t *testing.T) {
	for idle, want := range map[int]int{1: 2, 3: 2, 7: 6} {
		b := NewBudget(Config{Slots: 1, Reserve: 2, Idle: func() int { return idle }})
		lent := 0
		for _, ok := b.Borrow(); ok; _, ok = b.Borrow() {
			lent++
		}
		if lent != want || b.IsIdle() != (want > 2) {
			t.Errorf("with %d idle cores it lends %d, and IsIdle is %t", idle, lent, b.IsIdle())
		}
	}
}

func TestTheReserveIsLentOnlyWhileTheQueueIsShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := NewBudget(Config{Slots: 3, Reserve: 2})
		lendable := func() (n int) {
			for release, ok := b.Borrow(); ok; release, ok = b.Borrow() {
				defer release()
				n++
			}
			return n
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for _, c := range []struct{ arrive, lendable int }{{1, 3}, {1, 2}, {shortQueue, 2}, {1, 0}} {
			for range c.arrive {
				go b.Acquire(ctx, Person, true, 2*cheapCost)
			}
			synctest.Wait()
			if lendable() != c.lendable {
				t.Errorf("with %+v, %d cores can be borrowed, want %d", b.Usage(), lendable(), c.lendable)
			}
		}
	})
}
