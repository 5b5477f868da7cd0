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

func TestQueriesMayHaveAllButOneCoreBetweenThem(t *testing.T) {
	for running, want := range map[int]int{1: 6, 3: 4, 7: 2} {
		b := NewBudget(Config{Slots: running, Reserve: 2, Cores: 7})
		for range running {
			_, _ = b.Acquire(t.Context(), Person, false, 0)
		}
		lent := 0
		for _, ok := b.Borrow(); ok; _, ok = b.Borrow() {
			lent++
		}
		if lent != want {
			t.Errorf("it lends %d cores to %d queries", lent, running)
		}
	}
}

func TestAServerIsIdleWithMoreCoresToSpareThanItsReserve(t *testing.T) {
	for idle, want := range map[int]bool{1: false, 3: false, 7: true} {
		if NewBudget(Config{Reserve: 2, Idle: func() int { return idle }}).IsIdle() != want {
			t.Errorf("with %d idle cores, IsIdle is not %t", idle, want)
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

func TestABudgetIsFreeOnlyForAQueryThatWouldBeAlone(t *testing.T) {
	idle, overloaded := 1, false
	b := NewBudget(Config{Idle: func() int { return idle }, Overloaded: func() bool { return overloaded }})
	check := func(when string, samples int64, want bool) {
		if b.IsFreeFor(true, samples) != want {
			t.Errorf("%s, IsFreeFor(%d) is not %t", when, samples, want)
		}
	}
	check("at first", costly, true)
	slot, _ := b.Acquire(t.Context(), Person, false, small)
	check("beside another", small, false)
	slot.Release()
	overloaded = true
	check("in an overload", small, true)
	check("in an overload", costly, false)
	idle = 0
	check("with no idle core", small, false)
}
