package sim

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"

	"vouch/tools/faults/produced"
)

// defaultFleets is enough to reach every trouble.
const defaultFleets = max(20, defaultSeeds/5)

var (
	fleets   = flag.Uint64("fleets", defaultFleets, "how many seeds of TestFleets to run")
	troubled = flag.String("troubles", "", "the troubles of TestFleets, between commas (default: each seed has some)")
)

func runFleet(t *testing.T, seed uint64) (*fleet, error) {
	f, all := newFleet(seed, t.TempDir()), slices.Sorted(maps.Keys(sourceTroubles))
	troubles := []string{all[int(seed)%len(all)]}
	for range seed / uint64(len(all)) % 4 {
		troubles = append(troubles, pick(f.world, all...))
	}
	if *troubled != "" {
		troubles = strings.Split(*troubled, ",")
	}
	if err := f.play(func() { f.happen(troubles) }); err != nil {
		return f, fmt.Errorf("with %q %w", troubles, err)
	}
	return f, nil
}

// TestFleets holds every answer to what was produced, and not only to what was saved.
func TestFleets(t *testing.T) {
	var mu sync.Mutex
	reached := produced.Tally{}
	t.Run("seed", func(t *testing.T) {
		for seed := *first; seed < *first+*fleets; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				f, err := runFleet(t, seed)
				if *fleets == 1 {
					t.Log("\n" + strings.Join(f.story, "\n"))
				}
				if err != nil {
					t.Errorf("seed %d %v\nReplay it with: go test ./tools/sim -run Fleets -v -fleets 1 -first %d", seed, err, seed)
				}
				mu.Lock()
				defer mu.Unlock()
				for _, counts := range []map[string]int{f.reached, f.ledger.Tally()} {
					for name, n := range counts {
						reached[name] += n
					}
				}
			})
		}
	})
	t.Log(reached)
	for _, name := range append(slices.Collect(maps.Keys(sourceTroubles)), produced.Clean, produced.Withheld, produced.Short,
		"named as absent", "named as failing", "named as limited", "named as gap") {
		if reached[name] == 0 && *fleets >= defaultFleets && *troubled == "" {
			t.Errorf("no seed reached %q", name)
		}
	}
}

func TestFleetsThatOnceFailed(t *testing.T) {
	for _, seed := range []uint64{6701103} {
		if _, err := runFleet(t, seed); err != nil {
			t.Errorf("seed %d %v", seed, err)
		}
	}
}
