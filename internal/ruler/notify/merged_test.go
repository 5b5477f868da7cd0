package notify

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"vouch/internal/ruler/alert"
)

// sleepThrough has the notifying server stand still, while another takes over. It wakes with what it had told.
func (w *world) sleepThrough(from, to int) {
	a := w.start("a")
	w.start("b")
	w.until(from)
	a.cutOff()
	w.until(to - 1)
	w.change(func() { a.stale = nil })
	time.Sleep(500 * time.Millisecond) // So it posts the last episode's end under a second before a step.
	a.Wake()
}

func (w *world) sentApart() bool {
	return slices.ContainsFunc(w.heard("am", "A"), func(a arrival) bool { return a.Labels.Has(episodeLabel) })
}

// When the server wakes, Alertmanager has long known of the first episode's end, and pages for the second by itself.
func FuzzAServerThatWakesWithAnOldEndingPagesNobodyTwice(f *testing.F) {
	for seed := range uint64(8) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng := rand.New(rand.NewPCG(seed, 0))
		ends := 30 + rng.IntN(20)
		again := ends + 6 + rng.IntN(60)
		inWorld(t, func(w *world) {
			w.firing = during(10, ends, again)
			w.sleepThrough(12+rng.IntN(10), again)
			w.until(again + 40)
			if w.sentApart() {
				t.Errorf("seed %d: the episode from %d s is also sent apart", seed, again)
			}
		})
	})
}

func TestAnEpisodePagesIfAnOutageEndsJustBeforeIt(t *testing.T) {
	for _, restarted := range []bool{false, true} {
		inWorld(t, func(w *world) {
			a := w.start("a")
			w.firing = during(10, 30, 60)
			w.until(20)
			a.setWay(way{refused: true})
			if restarted {
				w.kill("a")
			}
			w.until(58)
			time.Sleep(time.Second)
			if restarted {
				w.start("a")
			}
			a.setWay(way{})
			w.until(70)
			if !w.sentApart() { // Alertmanager has had under a second to notice the end.
				t.Errorf("restarted %v: the episode is not sent apart", restarted)
			}
		})
	}
}

// On a busy machine the woken server's ledger is current, and yet a moment behind the other's.
func TestAServerThatWakesBehindDoesNotEndTheEpisodeThatAnotherHasJustSent(t *testing.T) {
	inWorld(t, func(w *world) {
		a := w.start("a")
		w.start("b")
		w.firing = during(10, 30, 60)
		w.until(20)
		a.cutOff()
		w.until(59)
		behind := w.ledger.Clone()
		behind.Apply(behind.Position+1, time.Now().UnixMilli(), &alert.Record{Server: "a", Able: true, Notifies: true})
		w.until(60)
		w.change(func() { a.stale = behind })
		a.Wake()
		time.Sleep(500 * time.Millisecond)
		w.change(func() { a.stale = nil })
		a.Wake()
		w.expectFiring(70, "60")
		w.expect("am", "A", "fires 10, ends 30, fires 60")
	})
}
