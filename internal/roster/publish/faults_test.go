package publish_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/roster/publish"
)

var (
	faultSeeds     = flag.Int("fault-seeds", 60, "how many pairs with random faults to try")
	firstFaultSeed = flag.Uint64("first-fault-seed", 0, "the first of those that keep crashing")
)

// A fault is what is wrong with a replica for some time.
type fault struct {
	kind     string
	from, to int64
}

type faults []fault

func (all faults) at(t int64, kinds ...string) (fault, bool) {
	n := slices.IndexFunc(all, func(f fault) bool { return f.from <= t && t < f.to && slices.Contains(kinds, f.kind) })
	if n < 0 {
		return fault{}, false
	}
	return all[n], true
}

func (all faults) has(t int64, kinds ...string) bool {
	_, found := all.at(t, kinds...)
	return found
}

// A faultyPair freezes, restarts, fails and is cut off, also in mid-scrape. Each value is its scrape's time.
type faultyPair struct {
	*producer
	rng   *rand.Rand
	every int64
	ends  int64
	churn int64 // a series of the last kind is replaced that often
	story []any
	given map[int64]float64
}

// The columns of its target.
const upColumn, countColumn, firstExposed, firstChurn = 0, 1, 2, 5

func newFaultyPair(seed uint64) *faultyPair {
	rng := rand.New(rand.NewPCG(seed, 1))
	return newPair(rng, []int64{2000, 5000, 5000}[rng.IntN(3)], 23*second, 130*second)
}

func newPair(rng *rand.Rand, every, churn, ends int64) *faultyPair {
	series := []labels.Labels{named("up"), named("scrape_samples_post_metric_relabeling"), named("x"), named("y"), named("z")}
	for i := range ends/churn + 1 {
		series = append(series, named("churn", "n", fmt.Sprint(i)))
	}
	return &faultyPair{producer: newProducer(series...), rng: rng, every: every, churn: churn, ends: ends, given: map[int64]float64{}}
}

func (p *faultyPair) between(from, to int64) int64 { return from + p.rng.Int64N((to-from)/100)*100 }

func (p *faultyPair) messages(lane publish.Lane) []message {
	var troubles faults
	for t := p.between(32*second, 45*second); t < 85*second; {
		f := fault{[]string{"freeze", "cut", "cut", "kill", "fail"}[p.rng.IntN(5)], t, min(t+[]int64{4, 9, 18, 30}[p.rng.IntN(4)]*second, 95*second)}
		troubles, t = append(troubles, f), f.to+p.between(3*second, 22*second)
	}
	return p.messagesWith(lane, troubles)
}

func (p *faultyPair) messagesWith(lane publish.Lane, troubles faults) (all []message) {
	var turns []int64
	phase := p.between(0, p.every)
	for _, f := range troubles {
		if missesTurn := (f.to-phase)/p.every > (f.from-phase-1)/p.every; f.kind == "freeze" && (missesTurn || p.every <= 5000) { // It scrapes as soon as it thaws.
			turns = append(turns, f.to)
		}
	}
	for t := phase; t < p.ends; t += p.every {
		if !troubles.has(t, "freeze", "kill") {
			turns = append(turns, t)
		}
	}
	slices.Sort(turns)
	p.story = append(p.story, phase, troubles)
	var had []int32
	var last [3]int64
	var previous int64
	for _, t := range slices.Compact(turns) {
		if slices.ContainsFunc(troubles, func(f fault) bool { return f.kind == "kill" && previous < f.to && f.to <= t }) {
			had = nil
		}
		page := []int32{firstExposed, firstExposed + 1, firstExposed + 2, firstChurn + int32(t/p.churn)}
		if troubles.has(t, "fail") {
			page = nil
		}
		values := map[int32]float64{upColumn: float64(min(len(page), 1)), countColumn: float64(len(page))}
		for _, i := range had {
			values[i] = stale
		}
		for _, i := range page {
			values[i] = float64(t)
		}
		for q := range last {
			arrives := t + p.between(100, 1500)
			if troubles.has(arrives, "kill") {
				continue
			} else if f, waits := troubles.at(arrives, "cut"); waits {
				arrives = f.to + (int64(q)+f.from/100)%3*2500
			} else if f, waits := troubles.at(arrives, "freeze"); waits {
				arrives = f.to
			}
			last[q] = max(arrives, last[q]+1)
			for i := range int32(len(p.names)) {
				if v, sent := values[i]; sent && q == []int{0, 1, 0, 1, 2}[min(i, 4)] {
					all = append(all, message{last[q], lane, i, publish.Sample{T: t, F: v}})
				}
			}
		}
		had, previous = page, t
	}
	return all
}

// errChanged is the only failure that one sender's can excuse. Nobody awaits a scrape that comes before its time.
var errChanged = errors.New("a clean answer has changed")

// check holds every clean answer to one whole scrape, which never changes.
func (p *faultyPair) check() error {
	for t := int64(30 * second); t < p.now; t += second {
		if err := p.countReplaced(firstChurn, t); err != nil {
			return err
		}
		var shown []float64
		isClean := true
		for i := int32(firstExposed); isClean && int(i) < len(p.names); i++ {
			isClean = p.isClean(i, t)
			if n := place(p.published(i), t+1); n > 0 && !p.published(i)[n-1].IsMarker() {
				shown = append(shown, p.published(i)[n-1].F)
			}
		}
		if !isClean {
			continue
		} else if len(shown) != 4 || slices.Min(shown) != slices.Max(shown) {
			return fmt.Errorf("at %d, a clean answer for %d is mixed: %v", p.now, t, shown)
		} else if was, given := p.given[t]; given && was != shown[0] {
			return fmt.Errorf("at %d, for %d, %w from %v to %v", p.now, t, errChanged, was, shown[0])
		}
		p.given[t] = shown[0]
	}
	return nil
}

// playFaults returns the first wrong answer of some of a pair's replicas.
func playFaults(seed uint64, lanes ...publish.Lane) (err error) {
	p := newFaultyPair(seed)
	p.afterRecord = func() {
		if err == nil {
			err = p.check()
		}
	}
	all := append(p.messages(0), p.messages(1)...)
	p.play(slices.DeleteFunc(all, func(m message) bool { return !slices.Contains(lanes, m.lane) }))
	if err != nil {
		return fmt.Errorf("%w; every %d, %v", err, p.every, p.story)
	}
	return nil
}

func TestAFaultyPairIsWrongOnlyWhereOneOfItsReplicasIsAlone(t *testing.T) {
	seeds := []uint64{271, 677, 909} // These once failed.
	for seed := range uint64(*faultSeeds) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			err := playFaults(seed, 0, 1)
			isLikeOneSender := errors.Is(err, errChanged) && errors.Join(playFaults(seed, 0), playFaults(seed, 1)) != nil
			if err != nil && !isLikeOneSender {
				t.Error(err)
			}
		})
	}
}

// crashes returns troubles between which a replica makes only a scrape or two. So it may see a series once, and never sends its marker.
func (p *faultyPair) crashes() (troubles faults) {
	for t := p.between(32*second, 45*second); t < 95*second; {
		f := fault{[]string{"kill", "kill", "kill", "cut", "freeze"}[p.rng.IntN(5)], t, t + []int64{4, 9, 18, 30}[p.rng.IntN(4)]*second}
		troubles, t = append(troubles, f), f.to+p.between(2*second, 9*second)
	}
	return troubles
}

// playCrashes returns the first count of the replaced series that would page.
func playCrashes(seed uint64) (err error) {
	p := newFaultyPair(seed)
	p.afterRecord = func() {
		for at := max(30, p.now/second-60) * second; at < p.now && err == nil; at += second {
			err = p.countReplaced(firstChurn, at)
		}
	}
	p.play(append(p.messagesWith(0, p.crashes()), p.messagesWith(1, p.crashes())...))
	return err
}

func TestAPairThatKeepsCrashingNeverPagesForAReplacedSeries(t *testing.T) {
	seeds := []uint64{315, 327, 865, 1321, 1757, 1811, 1993, 2016, 2297, 2340, 2397, 2971} // These once failed.
	for seed := range uint64(*faultSeeds) {
		seeds = append(seeds, *firstFaultSeed+seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if err := playCrashes(seed); err != nil {
				t.Error(err)
			}
		})
	}
}

// In each, a thaw or a lost up makes the series seem dated, and it is replaced while its only sender is down.
func TestASeriesThatOnlySeemedDatedEndsWhenItsSenderIsBack(t *testing.T) {
	for seed, lane := range map[uint64]publish.Lane{26: 1, 59: 0, 70: 0, 76: 0, 95: 0, 110: 1, 254: 1, 1321: 0} {
		p := playCrashesAlone(seed, lane, func(*faultyPair) {})
		for at := int64(30 * second); at < p.now; at += second {
			if err := p.countReplaced(firstChurn, at); err != nil {
				t.Errorf("seed %d: %v", seed, err)
				break
			}
		}
	}
}

// pageAlone is playCrashes for one of the replicas.
func pageAlone(seed uint64, lane publish.Lane) (err error) {
	playCrashesAlone(seed, lane, func(p *faultyPair) {
		for at := max(30, p.now/second-60) * second; at < p.now && err == nil; at += second {
			err = p.countReplaced(firstChurn, at)
		}
	})
	return err
}

func TestASeriesOfOneScrapeTakesThePaceOfItsUpThoughItsSenderKeepsCrashing(t *testing.T) {
	for seed, lane := range map[uint64]publish.Lane{27: 0, 137: 0, 138: 1, 160: 0, 209: 1, 460: 1, 515: 0, 524: 0, 669: 1, 1145: 0} {
		if err := pageAlone(seed, lane); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func TestASenderThatKeepsCrashingNeverPagesForAReplacedSeries(t *testing.T) {
	seeds := []uint64{1149, 1230, 1434, 2043, 4200, 4605, 6634, 13572, 14021, 22894, 24264, 25343, 27530, 37282, 38020, 38993, 42364, 44926, 106272, 108503, 116782, 121806} // These once failed.
	for seed := range uint64(*faultSeeds) {
		seeds = append(seeds, *firstFaultSeed+seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if err := errors.Join(pageAlone(seed, 0), pageAlone(seed, 1)); err != nil {
				t.Error(err)
			}
		})
	}
}

func playCrashesAlone(seed uint64, lane publish.Lane, afterRecord func(*faultyPair)) *faultyPair {
	p := newFaultyPair(seed)
	p.afterRecord = func() { afterRecord(p) }
	both := [][]message{p.messagesWith(0, p.crashes()), p.messagesWith(1, p.crashes())}
	p.play(both[lane])
	return p
}
