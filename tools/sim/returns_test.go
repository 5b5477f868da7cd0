package sim

import (
	"fmt"
	"strings"
	"sync"
	"testing"
)

// TestReturns compares summaries with the oracle and with exact answers, at every cut while hosts return. It plays a third of -seeds.
func TestReturns(t *testing.T) {
	var mu sync.Mutex
	reached := map[string]int{}
	t.Run("seed", func(t *testing.T) {
		for i := range max(1, *seeds/3) {
			seed := *first + i
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				c := newHomecoming(seed, t.TempDir())
				if err := c.play(c.happen); err != nil {
					t.Errorf("%v\nReplay it with: go test ./tools/sim -run TestReturns -v -seeds 1 -first %d", err, seed)
				}
				if *seeds == 1 {
					t.Log("\n" + strings.Join(c.story, "\n"))
				}
				mu.Lock()
				defer mu.Unlock()
				for name, n := range c.reached {
					reached[name] += n
				}
			})
		}
	})
	t.Log(reached)
	for _, name := range []string{"ends between two summary answers", "backlogs shown in part at min_coverage 0", "backlogs shown in part at min_coverage 0.9",
		"flaps", "kills around a return", "kills with all others", "kills in a repair", "kills as an absence ends",
		"mends", "named as catching_up", "ends of a catching up", "groups withheld", "named as down", "steps copied", "steps loaded"} {
		if reached[name] == 0 && *seeds >= defaultSeeds {
			t.Errorf("no seed reached %q", name)
		}
	}
}
