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
