package team

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const queryTakes = 50 * time.Millisecond

// askers send one team's queries of raw samples.
type askers struct {
	sync.WaitGroup
	t                 *testing.T
	limiter           Limiter
	team              *Team
	answered, refused atomic.Int64
}

func newAskers(t *testing.T) *askers { return &askers{t: t, team: teamOf(t, `{team="a"}`)} }

func (a *askers) ask() {
	visit, _ := a.limiter.Enter(a.t.Context(), a.team)
	settle, err := visit.Pay(a.t.Context(), 0)
	if err != nil {
		a.refused.Add(1)
		return
	}
	time.Sleep(queryTakes)
	settle(true)
	a.answered.Add(1)
}

// flood has some clients ask one query after another.
func (a *askers) flood(clients int, lasting time.Duration) {
	began := time.Now()
	for range clients {
		a.Go(func() {
			for time.Since(began) < lasting {
				a.ask()
			}
		})
	}
}

func TestAFloodGetsUnderAThirdOfItsPlaceUnlessItsTeamHasALimitOfItsOwn(t *testing.T) {
	f := func(clients, maxQueries int, least, most float64) {
		synctest.Test(t, func(t *testing.T) {
			a := newAskers(t)
			a.team.MaxQueries = maxQueries
			a.flood(clients, 2*time.Minute)
			time.Sleep(2 * time.Minute)
			if busy := float64(a.answered.Load()) * queryTakes.Minutes() / 2; busy < least || busy > most {
				t.Errorf("%d clients with a limit of %d keep their place busy for %.2f of the time", clients, maxQueries, busy)
			}
			a.Wait()
		})
	}
	f(64, 0, 0.1, 0.33)
	f(12, 0, 0.1, 0.33)
	f(6, 0, 0.99, 1.01)
	f(64, 2, 0.99, 1.01)
}

func TestALargeDashboardNeverRests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const panels = 150
		a := newAskers(t)
		began := time.Now()
		for range panels {
			a.Go(a.ask)
		}
		a.Wait()
		if took := time.Since(began); took != panels*queryTakes || a.refused.Load() > 0 {
			t.Errorf("it takes %s, and %d panels are refused", took, a.refused.Load())
		}
	})
}

func TestABusyTeamRecoversFromItsFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAskers(t)
		usualWork := func(lasting time.Duration) {
			for began := time.Now(); time.Since(began) < lasting; time.Sleep(queryTakes * 5 / 2) {
				a.Go(a.ask)
			}
		}
		a.flood(64, 10*time.Second)
		usualWork(70 * time.Second)
		a.refused.Store(0)
		usualWork(2 * time.Minute)
		a.Wait()
		if refused := a.refused.Load(); refused > 0 {
			t.Errorf("%d queries are refused over a minute after the flood", refused)
		}
	})
}
