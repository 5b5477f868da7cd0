package ration

import (
	"math"
	"testing"
	"testing/synctest"
	"time"
)

// coresTaken has one worker use all that a line may have of a server's one core, while a backlog is or is not waiting.
func coresTaken(t *testing.T, r *Rations, line Line, waits bool) float64 {
	const long, piece = 20 * time.Second, 5 * time.Millisecond
	var took time.Duration
	for end := time.Now().Add(long); time.Now().Before(end); time.Sleep(piece) {
		if waits {
			r.Tighten()
		}
		if r.Rest(line) == 0 {
			r.Charge(line, piece)
			took += piece
		}
	}
	t.Logf("line %d took %s", line, took)
	return float64(took) / float64(long)
}

func TestSharesFallWhileABacklogWaitsAndComeBackByThemselves(t *testing.T) {
	for line, least := range map[Line]float64{People: 1.0 / 128, LateRules: 1.0 / 32, Rounds: 1.0 / 32} {
		synctest.Test(t, func(t *testing.T) {
			r := New(1, nil)
			for _, phase := range []struct {
				waits bool
				want  float64
			}{{false, 1}, {true, least}, {false, 1}} {
				coresTaken(t, r, line, phase.waits)
				if got := coresTaken(t, r, line, phase.waits); math.Abs(got/phase.want-1) > 0.15 {
					t.Errorf("line %d has %.3f of the core in %+v", line, got, phase)
				}
			}
		})
	}
}

func TestNobodyIsRationedBesideIdleCores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		idle := 0.0
		r := New(1, func() float64 { return idle })
		coresTaken(t, r, People, true)
		if r.Share(People) > 0.02 {
			t.Fatalf("on full cores, people have %.3f of them", r.Share(People))
		}
		idle = 0.5
		for range 20 {
			r.Tighten()
			time.Sleep(100 * time.Millisecond)
		}
		for line := range lines {
			if r.Bounds(line) {
				t.Errorf("line %d has %.3f of the cores after they have idled for two seconds", line, r.Share(line))
			}
		}
		if got := coresTaken(t, r, People, true); got < 1 {
			t.Errorf("people have %.3f of a core that is idle otherwise", got)
		}
	})
}

func TestPeopleGiveWayBeforeRulesAndRounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := New(8, nil)
		for range 100 { // They are of one moment.
			r.Tighten()
		}
		if !r.Bounds(People) || r.Bounds(LateRules) || r.Bounds(Rounds) {
			t.Errorf("people are bounded: %t; rules: %t; rounds: %t", r.Bounds(People), r.Bounds(LateRules), r.Bounds(Rounds))
		}
	})
}

func TestOnlyPeopleGiveWayToALongRoundAndOnlyWhileTheyHoldItUp(t *testing.T) {
	for _, c := range []struct{ isHeldUp, areRefused bool }{{false, true}, {true, false}, {true, true}} {
		synctest.Test(t, func(t *testing.T) {
			const long = 15 * time.Second
			r := New(1, nil)
			done := r.Favor(t.Context(), long, func() bool {
				for range 10 {
					r.NoteQuery(c.areRefused)
				}
				return c.isHeldUp
			})
			time.Sleep(long - time.Second)
			if r.Bounds(People) {
				t.Error("people give way to a round that is not long yet")
			}
			time.Sleep(5 * time.Second)
			if got := coresTaken(t, r, People, false); (got < 0.02) != (c.isHeldUp && c.areRefused) || r.Bounds(Rounds) || r.Bounds(LateRules) {
				t.Errorf("%+v: people have %.3f of the core; rounds are bounded: %t; rules: %t", c, got, r.Bounds(Rounds), r.Bounds(LateRules))
			}
			done()
			time.Sleep(mostHalvings * doubleEvery)
			if r.Bounds(People) {
				t.Error("people still give way to a round that is done")
			}
		})
	}
}

func TestPeopleGiveWayToAQuickBacklogOnlyIfTheyFailAnyway(t *testing.T) {
	for _, c := range []struct {
		refusedOf100 int
		idle         float64
		giveWay      bool
	}{{0, 0.5, false}, {10, 0.5, false}, {30, 0.5, true}, {30, 1.5, true}, {30, 2.5, false}} {
		synctest.Test(t, func(t *testing.T) {
			r := New(8, func() float64 { return c.idle })
			for range 50 {
				for i := range 100 {
					r.NoteQuery(i < c.refusedOf100)
				}
				r.Sprint()
				time.Sleep(100 * time.Millisecond)
			}
			if r.Bounds(People) != c.giveWay || r.Bounds(LateRules) || r.Bounds(Rounds) {
				t.Errorf("%+v: people have %.3f of the cores, rules %.3f and rounds %.3f", c, r.Share(People), r.Share(LateRules), r.Share(Rounds))
			}
			time.Sleep(mostHalvings * doubleEvery)
			if r.Bounds(People) {
				t.Errorf("%+v: people still give way after the backlog", c)
			}
		})
	}
}
