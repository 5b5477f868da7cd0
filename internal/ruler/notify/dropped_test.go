package notify

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// Some hosts' alerts fire and end at random times, more at once than Alertmanager takes of one name.
func FuzzAnAlertThatAlertmanagerDropsForItsLimitPagesOnceThereIsRoom(f *testing.F) {
	for seed := range uint64(6) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng := rand.New(rand.NewPCG(seed, 0))
		inWorld(t, func(w *world) {
			am, limit := w.am("am"), 1+rng.IntN(3)
			w.change(func() { am.limit = limit })
			a := w.start("a")
			episodes := map[string]func(int) []string{}
			for i := range limit + 1 + rng.IntN(3) {
				episodes[fmt.Sprint("h", i)] = during(10+rng.IntN(3), 20+rng.IntN(15))
			}
			w.firing = func(second int) (hosts []string) {
				for host, fires := range episodes {
					if fires(second) != nil {
						hosts = append(hosts, host)
					}
				}
				return hosts
			}
			w.until(15)
			if !strings.Contains(a.mute(), "per-alertname-limit") {
				t.Errorf("seed %d: it says %q", seed, a.mute())
			}
			w.until(400)
			for host := range episodes {
				if !slices.ContainsFunc(w.heard("am", "A"), func(a arrival) bool { return a.fires() && a.Labels.Get("instance") == host }) {
					t.Errorf("seed %d: %s never pages", seed, host)
				}
			}
			w.expectFiring(401, "")
			if a.mute() != "" {
				t.Errorf("seed %d: it still says %q", seed, a.mute())
			}
		})
	})
}
