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
	"vouch/tools/testkit"
)

// defaultFleets is enough to reach every trouble.
const defaultFleets = 20

var (
	fleets   = flag.Uint64("fleets", defaultFleets, "how many seeds of TestFleets to run")
	troubled = flag.String("troubles", "", "the troubles of TestFleets, between commas (default: each seed has some)")
)

func runFleet(t *testing.T, seed uint64, untidy bool) (*fleet, error) {
	f, all := newFleet(seed, t.TempDir()), slices.Sorted(maps.Keys(sourceTroubles))
	troubles := []string{all[int(seed)%len(all)]}
	for range seed / uint64(len(all)) % 4 {
		troubles = append(troubles, pick(f.world, all...))
	}
	f.untidy = untidy
	if untidy {
		troubles = append(troubles, pick(f.world, "failing scrapes", "dead collectors"), pick(f.world, slices.Sorted(maps.Keys(untidyTroubles))...))
	}
	if *troubled != "" {
		troubles = strings.Split(*troubled, ",")
	}
	if err := f.playAs(t.Name(), func() { f.happen(troubles) }); err != nil {
		return f, fmt.Errorf("with %q %w", troubles, err)
	}
	return f, nil
}

// TestFleets holds every answer to what was produced, and not only to what was saved.
func TestFleets(t *testing.T) { testFleets(t, "Fleets", false) }

func TestAnUntidyFleet(t *testing.T) { testFleets(t, "Untidy", true) }

func TestAnOutageJustAfterAReloadIsNamedFromItsFirstScrape(t *testing.T) {
	if _, err := runFleet(t, 11700244, true); err != nil {
		t.Error(err)
	}
}

func testFleets(t *testing.T, name string, untidy bool) {
	var mu sync.Mutex
	reached := produced.Tally{}
	t.Run("seed", func(t *testing.T) {
		for seed := *first; seed < *first+*fleets; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				f, err := runFleet(t, seed, untidy)
				if *fleets == 1 {
					t.Log("\n" + strings.Join(f.story, "\n"))
				}
				if err != nil {
					t.Errorf("seed %d %v\nReplay it with: go test ./tools/sim -run %s -v -fleets 1 -first %d", seed, err, name, seed)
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
	troubles := append(slices.Collect(maps.Keys(sourceTroubles)), "named as limited")
	if untidy {
		troubles = slices.Collect(maps.Keys(untidyTroubles))
	}
	for _, name := range append(troubles, produced.Clean, produced.Withheld, produced.Short,
		"named as absent", "named as failing", "named as gap") {
		if reached[name] == 0 && *fleets >= defaultFleets && *troubled == "" {
			t.Errorf("no seed reached %q", name)
		}
	}
}

func TestSeedsOfAFleetThatOnceFailed(t *testing.T) {
	for seed, untidy := range map[uint64]bool{6701103: false, 9200065: true, 9301265: true, 9301273: true, 9303412: true, 9402711: true,
		6700424: false, 9302010: true, 9304319: true, 9401418: true, 9403629: true, 9403835: true, 9403935: true,
		9500164: true, 9500304: true, 9500774: true, 9500902: true, 9501864: true, 9512119: true, 9520754: true, 9520823: true, 9531041: true,
		9540004: true, 9541740: true, 9541783: true, 9604778: true, 9701179: true, 9702180: true, 9702236: true, 9801319: true, 9900297: true,
		11100195: true, 11102498: true, 11401319: true, 11501457: true, 11601155: true, 12004264: true, 13004128: true, 13004482: true,
		13100425: true, 28000234: true} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if _, err := runFleet(t, seed, untidy); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestAHostWhoseRequestHangsInACrashedServerIsNotNamed(t *testing.T) {
	if _, err := runFleet(t, 14100147, true); err != nil {
		t.Error(err)
	}
}

func TestRefusedHistoryWithholdsOnlyItsOwnJob(t *testing.T) {
	for seed, job := range map[uint64]string{28000654: "db", 31000850: "web"} {
		_, err := runFleet(t, seed, true)
		if err != nil && !strings.Contains(err.Error(), "map[job:"+job+"] is withheld") {
			t.Fatal(err)
		}
		testkit.KnownIssue(t, "refused-history-withholds-another-job", err)
	}
}

func TestAHostWhoseOtherJobIsRefusedHasNotRetired(t *testing.T) {
	if _, err := runFleet(t, 73000036, true); err != nil {
		t.Error(err)
	}
}

func TestAnImportBeforeASecondSampleWithholdsNothing(t *testing.T) {
	if _, err := runFleet(t, 32001829, true); err != nil {
		t.Error(err)
	}
}

func TestASignOffBeforeAFirstSealNamesTheMissedScrapes(t *testing.T) {
	if _, err := runFleet(t, 31004566, true); err != nil {
		t.Fatal(err)
	}
}

// This is a limit: nothing tells the history of a job whose collector has yet to call from that of a job which was dropped.
func TestAnImportedTargetThatWasNeverScrapedEnds(t *testing.T) {
	_, err := runFleet(t, 31000989, true)
	endsWith(t, 31000989, err, `instance="web-3", job="probe", lane="a"} at 1800000840000 is nothing`)
}
