package admission

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"vouch/internal/wire/refusal"
)

func TestOnlyACrowdCutsAWaitShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, arrived := NewGate(4), time.Now()
		early, done := g.LimitWait(t.Context(), arrived)
		defer done()
		time.Sleep(2 * crowdedWait)
		if early.Err() != nil || !g.MayWait(arrived) {
			t.Fatal("a query that waits alone has lost its limitWait")
		}
		for range crowd + 1 {
			g.Arrive()
		}
		late, done := g.LimitWait(t.Context(), time.Now())
		defer done()
		time.Sleep(crowdedWait / 2)
		if _, refused := errors.AsType[*refusal.Error](context.Cause(early)); !refused || g.MayWait(arrived) {
			t.Errorf("in a crowd, a long wait ends with %v", context.Cause(early))
		}
		if late.Err() != nil {
			t.Error("a short wait has ended too")
		}
	})
}

func TestAFullServerStillTakesRefreshes(t *testing.T) {
	g := NewGate(4)
	for range fullHouse + 1 {
		g.Arrive()
	}
	if err := g.CheckRoom(); err == nil {
		t.Error("there is room for one more to wait")
	}
	if _, err := g.Enter(t.Context(), Refresh, 0); err != nil {
		t.Error(err)
	}
	g.Depart()
	if err := g.CheckRoom(); err != nil {
		t.Error(err)
	}
}

func TestAChairOutlastsACrowdButNotAClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, arrived := NewGate(4), time.Now()
		for range 2 * crowd {
			g.Arrive()
		}
		chair := g.TakeChair(arrived, Planned)
		waiting, done := chair.LimitWait(t.Context())
		defer done()
		for len(fill(g, FirstLoad)) > 0 { // Holders that stand still are put aside, until there are too many.
			go func() { _, _ = g.Enter(t.Context(), FirstLoad, 0) }()
			time.Sleep(2 * stalledAfter)
		}
		entered := make(chan error, 1)
		go func() {
			_, err := chair.Enter(t.Context(), FirstLoad, 0)
			entered <- err
		}()
		time.Sleep(seatedWait - time.Since(arrived) - time.Second)
		if waiting.Err() != nil || !chair.MayWait() || len(entered) > 0 {
			t.Error("a crowd has cut a seated query's wait short")
		}
		time.Sleep(2 * crowdedWait)
		if !isOverload(context.Cause(waiting)) || chair.MayWait() || len(entered) == 0 || !isOverload(<-entered) {
			t.Error("a seated query waits for longer than its client")
		}
	})
}

func TestUndeclaredPanelsLoseTheirChairsAsAnOverloadLasts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := NewGate(8)
		take := func(claim Claim) Chair {
			g.Arrive()
			c := g.TakeChair(time.Now(), claim)
			if !c.IsTaken() {
				g.Depart()
			}
			return c
		}
		leave := func(c Chair) {
			if c.IsTaken() {
				c.Leave()
				g.Depart()
			}
		}
		expect := func(after time.Duration, least Claim) {
			t.Helper()
			time.Sleep(after)
			for claim := range Planned + 1 {
				c := take(claim)
				if c.IsTaken() != (claim >= least) {
					t.Errorf("after a further %v, claim %d has a chair: %v", after, claim, c.IsTaken())
				}
				leave(c)
			}
		}
		refresh, load := take(HeldRefresh), take(NewPanel)
		var others []Chair
		for c := take(NewPanel); c.IsTaken(); c = take(NewPanel) {
			others = append(others, c)
		}
		expect(0, Planned)
		if len(others)+2 != mostChairs || g.HasCrowd() || g.CheckChairs() == nil {
			t.Errorf("%d others have chairs, or make a crowd, or leave room for one-off queries", len(others))
		}
		leave(others[0])
		expect(stallFor-time.Second, HeldRefresh)
		expect(2*time.Second, NewPanel)
		if refresh.MayWait() || !load.MayWait() || !g.HasCrowd() {
			t.Error("after a stall, a refresh may wait on, or a load may not")
		}
		expect(burstFor-stallFor, Planned)
		if load.MayWait() {
			t.Error("after a burst, a load may wait on")
		}
		for _, c := range others[1:] {
			leave(c)
		}
		expect(3*(burstFor-stallFor)-time.Second, NewPanel)
		expect(2*time.Second, HeldRefresh)
		if err := g.CheckChairs(); err != nil {
			t.Error(err)
		}
	})
}
