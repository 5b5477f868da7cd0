package pairs

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

var (
	seeds = flag.Uint64("seeds", 0, "how many pairs to make up, in place of the few that once changed an answer")
	first = flag.Uint64("first", 1, "the first of their seeds")
	tell  = flag.Bool("tell", false, "tell the story of a pair that changes an answer")
)

const (
	lifetime = 260_000 // of a made-up pair
	tick     = 250
)

// TestNoCleanAnswerOfARandomPairChanges plays replicas that are cut off, stopped or failing, alone and together, and drain their queues at any pace.
func TestNoCleanAnswerOfARandomPairChanges(t *testing.T) {
	chosen := []uint64{51, 107, 111, 229, 247}
	if *seeds > 0 {
		chosen = nil
		for n := range *seeds {
			chosen = append(chosen, *first+n)
		}
	}
	for _, seed := range chosen {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			search(t, seed)
		})
	}
}

// spells are spans of time.
type spells [][2]int64

// spellsOf leaves least to most milliseconds between spells, which last for one of some numbers of seconds.
func spellsOf(rng *rand.Rand, least, most int64, lengths ...int64) (all spells) {
	for t := int64(20_000); t < 240_000; {
		t += least + rng.Int64N(most-least)
		all = append(all, [2]int64{t, t + 1000*lengths[rng.IntN(len(lengths))]})
		t = all[len(all)-1][1]
	}
	return all
}

func (s spells) have(t int64) bool {
	return slices.ContainsFunc(s, func(one [2]int64) bool { return one[0] <= t && t < one[1] })
}

type replica struct {
	id                     batch.HAReplica
	next                   int64 // its turn
	dark, stopped, failing spells
	queue                  []scrape
	succeeded              bool // at its last scrape
}

func (r *replica) scrapeUntil(now, interval int64) {
	for ; r.next <= now; r.next += interval {
		if !r.stopped.have(r.next) {
			r.queue = append(r.queue, scrape{r.id, r.next, r.failing.have(r.next), r.succeeded})
			r.succeeded = !r.failing.have(r.next)
		}
	}
}

func search(t *testing.T, seed uint64) {
	rng, rig := rand.New(rand.NewPCG(seed, 0)), querytest.New(t, 1, start)
	interval := []int64{1000, 2000, 5000}[seed%3]
	bothDark, paused := spellsOf(rng, 10_000, 90_000, 0, 0, 15, 70), spellsOf(rng, 3000, 40_000, 1, 3, 4, 6, 12)
	var pair [2]replica
	for i := range pair {
		pair[i] = replica{id: batch.HAReplica(i + 1), next: 1000 + rng.Int64N(interval), dark: spellsOf(rng, 10_000, 90_000, 3, 8, 15, 25, 40),
			stopped: spellsOf(rng, 10_000, 90_000, 2, 3, 8, 15), failing: spellsOf(rng, 10_000, 90_000, 2, 3, 8, 15)}
	}
	var clean []view
	for now := int64(tick); now < lifetime; now += tick {
		if !paused.have(now) {
			rig.Jump(start + now)
		}
		for _, i := range rng.Perm(2) {
			r := &pair[i]
			r.scrapeUntil(now, interval)
			n := min(len(r.queue), []int{1, 3, 30, 300}[rng.IntN(4)])
			if n == 0 || paused.have(now) || r.dark.have(now) || bothDark.have(now) {
				continue
			}
			push(rig, r.queue[:n]...)
			if *tell {
				t.Log(now, "sent", r.queue[:n])
			}
			r.queue = r.queue[n:]
		}
		if paused.have(now) || now < 15_000 {
			continue
		}
		v := look(rig)
		if *tell {
			t.Log(now, "    watermark", v.watermark, "clean", v.clean, v.times[max(0, len(v.times)-3):])
		}
		for _, old := range clean {
			if gained := v.gainedSince(old); gained != 0 {
				t.Fatalf("at %d a clean answer up to %d lacked the scrape of %d, which one at %d has", old.now, old.watermark, gained, now)
			}
		}
		clean = slices.DeleteFunc(clean, func(old view) bool { return old.watermark < v.watermark-window })
		if v.clean {
			clean = append(clean, v)
		}
	}
}

// gainedSince returns the time of a sample that an older view should have had, or 0.
func (v view) gainedSince(old view) int64 {
	for _, t := range v.times {
		if _, had := slices.BinarySearch(old.times, t); !had && old.watermark-window < t && t <= old.watermark {
			return t
		}
	}
	return 0
}
