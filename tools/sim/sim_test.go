package sim

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"vouch/tools/testkit"
)

// defaultSeeds reach everything that is rare. CI also plays 300, without the race detector, which has nothing to find in one goroutine.
const defaultSeeds = 40

var (
	seeds = flag.Uint64("seeds", defaultSeeds, "how many seeds to run")
	first = flag.Uint64("first", 0, "the first seed")
)

// rare lists what a run must have reached for its passing to mean anything.
var rare = []string{
	"partials accepted", "partials rejected", "repairs", "rebuilds", "waits for summaries", "steps copied", "steps loaded", "damaged summaries",
	"fenced", "restored", "checkpoints compared",
	"leases waited out", "summary answers", "exact answers", "stale answers", "incomplete answers", "groups withheld",
	"named as absent", "named as down", "named as gap", "cuts repeated from summary", "cuts repeated from exact", "cuts expired", "clock steps",
	"mirrors fed by a peer", "pauses in the work on summaries",
}

func runSeed(t *testing.T, seed uint64) (*scenario, error) {
	dir, err := os.MkdirTemp("", "vouch-sim")
	if err != nil {
		t.Error(err)
	}
	defer os.RemoveAll(dir)
	s := newScenario(seed, dir)
	return s, s.playAs(t.Name(), s.happen)
}

func TestSeeds(t *testing.T) {
	var (
		next    atomic.Uint64
		workers sync.WaitGroup
		mu      sync.Mutex
		reached = map[string]int{}
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for n := next.Add(1); n <= *seeds; n = next.Add(1) {
				seed := *first + n - 1
				s, err := runSeed(t, seed)
				if *seeds == 1 {
					t.Log("\n" + strings.Join(s.story, "\n"))
				}
				if err != nil {
					t.Errorf("seed %d %v\nReplay it with: go test ./tools/sim -run Seeds -v -seeds 1 -first %d", seed, err, seed)
				}
				mu.Lock()
				for name, n := range s.reached {
					reached[name] += n
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	for _, name := range slices.Sorted(maps.Keys(reached)) {
		t.Logf("%9d %s", reached[name], name)
	}
	for _, name := range rare {
		if reached[name] == 0 && *seeds >= defaultSeeds {
			t.Errorf("no seed reached %q", name)
		}
	}
}

// A scrape is in flight while everything is suspended for 17 minutes. Its host must then be down, and not just late.
func TestASealHeldThroughASuspensionIsNoDelay(t *testing.T) {
	if _, err := runSeed(t, 78000137); err != nil {
		t.Error(err)
	}
}

// playVariant plays some seeds and a quarter of the usual ones, without their raw stores, and returns what they have reached.
func playVariant(t *testing.T, vary func(*scenario), run ...uint64) map[string]int {
	for i := range max(1, *seeds/4) {
		run = append(run, *first+i)
	}
	var mu sync.Mutex
	reached := map[string]int{}
	t.Run("seed", func(t *testing.T) {
		for _, seed := range run {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				setup := setupOf(seed, t.TempDir())
				setup.realStore = false
				s := &scenario{world: newWorld(setup)}
				vary(s)
				if err := s.playAs(t.Name(), s.happen); err != nil {
					t.Errorf("%v\n%s", err, strings.Join(s.story, "\n"))
				}
				mu.Lock()
				defer mu.Unlock()
				for name, n := range s.reached {
					reached[name] += n
				}
			})
		}
	})
	return reached
}

// The same worlds, but for their raw stores, go back to a backup every minute or two.
func TestRestores(t *testing.T) {
	reached := playVariant(t, (*scenario).keepRestoring, 13, 566, 996, 1138) // These once failed.
	givenUp := reached["samples given up"]
	cuts := reached["cuts of another history"]
	if *seeds >= defaultSeeds && (givenUp == 0 || cuts == 0) {
		t.Errorf("the restores gave up %d samples, and outdated %d cuts", givenUp, cuts)
	}
}

// The same worlds, but for their raw stores, run on the real log, which has faults of its own on top of theirs.
func TestOnRaft(t *testing.T) {
	reached := playVariant(t, (*scenario).useRaft, 36, 4789, 7385, 7408) // These once failed.
	t.Log(reached)
	for _, name := range []string{"summary answers", "log: old disks", "log: power cuts", "log: lost majorities", "samples given up"} {
		if reached[name] == 0 && *seeds >= defaultSeeds {
			t.Errorf("no seed reached %q", name)
		}
	}
}

// These seeds once failed. They mean other runs whenever the scenario changes, and then only add to the rest.
func TestSeedsThatFoundBugs(t *testing.T) {
	passes(t, 1520, 1809, 3046, 3288, 4256, 4950, 5484, 6267, 7420, 10481, 10547, 7701057, 7701442, 7800520, 8300071, 8400686, 8401408, 8401574, 8402661, 9900058, 16000754, 16001414, 16002215, 16003069, 29001621, 29001852, 91000541, 91000592, 92000842, 92001056, 92001540, 92002839, 93100242, 93101193)
}

func passes(t *testing.T, seeds ...uint64) {
	t.Parallel()
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if _, err := runSeed(t, seed); err != nil {
				t.Errorf("seed %d %v", seed, err)
			}
		})
	}
}

func TestASampleThatIsSentBesideACollectorsIsSaved(t *testing.T) {
	passes(t, 770027, 770088, 16005679, 27000195, 29000087, 29000701, 29001362, 29001659, 29003370, 29004122, 29004163, 73000054)
}

func TestAHostWithTwoCollectorsIsCompleteUpToItsSeal(t *testing.T) { passes(t, 29004816) }

func TestCopiesOfACollectorsScrapesCarryItsSeriesOn(t *testing.T) {
	passes(t, 40000022, 40000170, 40000203, 40000209, 40000327)
}

func TestAPusherWithNoScheduleHidesNoSilence(t *testing.T) { passes(t, 40000027) }

// A wrong clock has left a hole in all of a host's series. No turn in that hole shows that one of them had ended.
func TestAScrapeThatNeverCameEndsNoSeries(t *testing.T) { passes(t, 40000028, 40000292, 40000354) }

func TestADisturbedHostIsNamedOnlyForWhatItLacks(t *testing.T) {
	t.Parallel()
	const needless = "is said to have a gap, but lacks nothing"
	for seed, symptom := range map[uint64]string{
		40000036: needless, 40000096: needless, 40000339: needless,
	} {
		_, err := runSeed(t, seed)
		if err != nil {
			endsWith(t, seed, err, symptom)
		}
		testkit.KnownIssue(t, "a-disturbed-host-is-named-for-too-long", err)
	}
}

func TestARetirementLeavesNoStrayMarkerOrTime(t *testing.T) {
	t.Parallel()
	for seed, symptom := range map[uint64]string{348: "after no value", 375: "but its newest sample is at 1800000314739"} {
		_, err := runSeed(t, seed)
		if err != nil && !strings.Contains(err.Error(), symptom) {
			t.Errorf("seed %d fails in another way: %v", seed, err)
		}
		testkit.KnownIssue(t, "two-seeds-fail-since-retiring-marks-series", err)
	}
}

// A name is lifted while a server is cut off from the log. That server still gives the host's newest sample.
func TestAnAckWaitsForAServerThatStillNamesItsHost(t *testing.T) { passes(t, 2800210) }

func TestTheOracleAllowsForMarkersThatChangeNoCleanAnswer(t *testing.T) { passes(t, 2800854, 2801239) }

func TestAReplayedPieceEndsNoSeriesEarly(t *testing.T) {
	t.Parallel()
	const seed = 2700014
	_, err := runSeed(t, seed)
	if err != nil {
		endsWith(t, seed, err, "without cause")
	}
	testkit.KnownIssue(t, "a-replayed-piece-ends-a-series-early", err)
}

func TestTheOracleAllowsForAFirstSampleWithNoInterval(t *testing.T) { passes(t, 2800793, 2801406) }

func TestASlowPusherHoldsNoAnswerBackAfterALongOutage(t *testing.T) { passes(t, 40000689) }

func TestTheOracleAllowsForRefusedSamplesAndRetiredCollectors(t *testing.T) {
	passes(t, 7701165, 7701214, 40000044, 40000458, 40000543)
}

func TestADisturbedHostThatLacksNothingIsNotNamed(t *testing.T) {
	passes(t, 40000310, 40000328, 7700841)
}

// These once failed. They tell other stories since more answers are refused, so their passing shows no fix.
func TestSeedsThatHaveDiverged(t *testing.T) { passes(t, 7700901, 16005350, 40000688) }

func TestAStraySampleInALaterGapNamesNobody(t *testing.T) { passes(t, 17700090) }

func TestTheTimeSinceAStrayIsNoInterval(t *testing.T) { passes(t, 1449, 2091) }

func TestAHostThatIsDownBeforeItsNextSampleIsDueWithholdsItsOwnGroup(t *testing.T) {
	passes(t, 2600163)
}

func TestAPartOfAScrapeEndsNoSeriesOfARetiredCollector(t *testing.T) { passes(t, 51000918) }

func TestTheOracleAllowsForSecondSenders(t *testing.T) {
	passes(t, 51000903, 51001049, 51001592, 7700070)
}

func TestStraysThatKeepAScheduleOfTheirOwnEndNoSeries(t *testing.T) { passes(t, 7700410) }

func TestWhatIsForgottenLaterChangesNoAnswerAtACut(t *testing.T) { passes(t, 7700427) }

// The oracle knows what happened, and the cluster only what was sent. So these seeds end at a limit of docs/known-issues.md, and at nothing else.
func TestSeedsThatEndAtALimit(t *testing.T) {
	for seed, symptom := range map[uint64]string{
		16001244: "at 4:49.760: host-3 is said to have a gap",         // a stray sample halves a first gap
		29000091: `instance="host-1"} 1800000315000}: shown is false`, // likewise
	} {
		_, err := runSeed(t, seed)
		endsWith(t, seed, err, symptom)
	}
}

func TestMereCautionHidesNoLaterFailure(t *testing.T) {
	const seed, later = 16001244, "something worse"
	s := newScenario(seed, t.TempDir())
	endsWith(t, seed, s.playAs("TestSeedsThatEndAtALimit", func() { s.happen(); s.fail(later) }), later)
	endsWith(t, seed, s.caution, "is said to have a gap")
}

func endsWith(t *testing.T, seed uint64, err error, symptom string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), symptom) {
		t.Errorf("seed %d should end with %q, and ended with: %v", seed, symptom, err)
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	for seed := range uint64(3) {
		var runs [2]string
		for i := range runs {
			s, err := runSeed(t, seed+2)
			runs[i] = fmt.Sprint(err, s.story, s.reached, s.events.count, s.logs[0].digests)
		}
		if runs[0] != runs[1] {
			t.Errorf("seed %d ran in two variants:\n%s\n%s", seed+2, runs[0], runs[1])
		}
	}
}
