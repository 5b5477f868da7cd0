package publish_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/roster/publish"
)

var spellSeeds = flag.Int("spell-seeds", 30, "how many pairs with spells of trouble to try")

// A spellPair sends whole scrapes, in order. Each replica has spells in which it is cut off, stopped or failing, and its target may restart.
type spellPair struct {
	*producer
	rng      *rand.Rand
	every    int64
	slow     int64 // a value is read up to that long after its scrape's time
	together bool  // both have the same timestamps
	restarts []int64
	down     faults
	story    []any
}

// The columns of its target. The remainder of the counter by resetsBelow is the number of resets before it.
const (
	counterColumn, gaugeColumn, firstGeneration = 2, 3, 4
	resetsBelow                                 = 1000
	generation, spellsEnd, spellPairEnds        = 13 * second, 200 * second, 240 * second
)

func newSpellPair(seed uint64) *spellPair {
	series := []labels.Labels{named("up"), named("scrape_samples_post_metric_relabeling"), named("counter"), named("gauge")}
	for i := range spellPairEnds/generation + 1 {
		series = append(series, named("churn", "n", fmt.Sprint(i)))
	}
	p := &spellPair{producer: newProducer(series...), rng: rand.New(rand.NewPCG(seed, 2)), restarts: []int64{-10_000 * second}}
	p.every = []int64{1000, 1000, 2000, 5000}[p.rng.IntN(4)]
	p.together = seed%10 == 9
	if seed%8 == 7 {
		p.slow = p.every * 9 / 10
	}
	for t := int64(30 * second); seed%2 == 1 && t < spellsEnd-60*second; {
		t += 8*second + p.rng.Int64N(52*second)
		p.restarts = append(p.restarts, t)
		p.down = append(p.down, fault{"fail", t - []int64{0, 0, 3, 7}[p.rng.IntN(4)]*second, t})
	}
	return p
}

func (p *spellPair) spells(kind string, lengths ...int64) (all faults) {
	for t := int64(20 * second); ; {
		t += 10*second + p.rng.Int64N(80*second)
		if t >= spellsEnd {
			return all
		}
		all = append(all, fault{kind, t, min(t+lengths[p.rng.IntN(len(lengths))]*second, spellsEnd)})
		t = all[len(all)-1].to
	}
}

func (p *spellPair) messages(lane publish.Lane, shared faults) (all []message) {
	own := slices.Concat(p.spells("cut", 3, 8, 15, 25, 40), p.spells("stop", 2, 3, 8, 15), p.spells("fail", 2, 3, 8, 15))
	troubles, phase := slices.Concat(own, shared), p.rng.Int64N(p.every)
	if p.together {
		phase = 0
	}
	p.story = append(p.story, phase, own)
	var had []int32
	for t := phase; t < spellPairEnds; t += p.every {
		read := t + p.rng.Int64N(p.slow+1)
		if troubles.has(t, "stop") {
			continue
		}
		values := map[int32]float64{upColumn: 0, countColumn: 0}
		for _, i := range had {
			values[i] = stale
		}
		had = nil
		if !troubles.has(t, "fail") && !p.down.has(read, "fail") {
			resets, _ := slices.BinarySearch(p.restarts, read+1)
			had = []int32{counterColumn, gaugeColumn, firstGeneration + int32(read/generation)}
			values[upColumn], values[countColumn] = 1, 3
			values[had[0]], values[had[1]], values[had[2]] = float64((read-p.restarts[resets-1])*resetsBelow+int64(resets)), p.rng.Float64(), p.rng.Float64()
		}
		arrives := read + 20
		for f, waits := troubles.at(arrives, "cut"); waits; f, waits = troubles.at(arrives, "cut") {
			arrives = f.to
		}
		for i := range int32(len(p.names)) {
			if v, sent := values[i]; sent {
				all = append(all, message{arrives, lane, i, publish.Sample{T: t, F: v}})
			}
		}
	}
	return all
}

// audit is for the end, when both replicas have sent all that they have.
func (p *spellPair) audit(mayHide bool) (faults []string) {
	fail := func(format string, a ...any) { faults = append(faults, fmt.Sprintf(format, a...)) }
	if p.changes > 0 {
		fail("changed: %d values were published for clean answers", p.changes)
	}
	supplied := publish.TimesOf(slices.DeleteFunc(slices.Concat(p.sent[0][counterColumn], p.sent[1][counterColumn]), publish.Sample.IsMarker))
	slices.Sort(supplied)
	shown := p.values(counterColumn)
	for n, next := range shown[1:] {
		last := shown[n]
		isHidden := func(t int64) bool { // A scrape whose time is clean comes too late.
			return last.T+p.every*3/4 <= t && t <= next.T-p.every*3/4 && !p.isClean(counterColumn, t)
		}
		resets := int64(next.F)%resetsBelow - int64(last.F)%resetsBelow
		switch gap := next.T - last.T; {
		case resets < 0 || resets == 0 && next.F < last.F:
			fail("reset: the counter goes back at %d", next.T)
		case gap < p.every*48/100:
			fail("twice: %d and %d are one scrape", last.T, next.T)
		case gap > 2*p.every && p.isClean(counterColumn, next.T-gap/3):
			fail("hole: nothing is shown or named between %d and %d", last.T, next.T)
		case !mayHide && gap > p.every*152/100 && slices.ContainsFunc(supplied, isHidden):
			fail("hidden: a replica has a scrape between %d and %d", last.T, next.T)
		}
	}
	return faults
}

func TestAPairWithSpellsOfTroubleShowsEveryScrapeThatEitherHas(t *testing.T) {
	missedResets := []uint64{121, 171, 317}           // Each replica misses a restart that the other sees.
	seeds := append(slices.Clone(missedResets), 1055) // In that one a backlog overtakes an ending that its lane took from the other.
	for seed := range uint64(*spellSeeds) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			p := newSpellPair(seed)
			shared := p.spells("cut", 0, 0, 15, 70)
			messages := append(p.messages(0, shared), p.messages(1, shared)...)
			defer func() {
				if t.Failed() {
					t.Logf("every %d, restarts %v, both %v, each %v", p.every, p.down, shared, p.story)
				}
			}()
			p.afterRecord = func() {
				for at := max(30*second, p.now-80*second); at < p.now; at += p.rng.Int64N(p.now-at)/2 + p.every/2 {
					if err := p.countReplaced(firstGeneration, at); err != nil {
						t.Fatal(err)
					}
				}
			}
			p.play(messages)
			for _, fault := range p.audit(len(p.down) > 0 && !slices.Contains(missedResets, seed)) { // A scrape that may fake a reset is named.
				t.Error(fault)
			}
		})
	}
}

// In each of these one replica fails or stops while the other is cut off, and the backlog has those scrapes.
func TestABacklogLeavesNoScrapeHiddenAndNoFailureNamed(t *testing.T) {
	for _, seed := range []uint64{1, 18, 22, 27, 40, 52, 238, 240, 298} {
		p := newSpellPair(seed)
		shared := p.spells("cut", 0, 0, 15, 70)
		p.play(append(p.messages(0, shared), p.messages(1, shared)...))
		supplied := publish.TimesOf(slices.DeleteFunc(slices.Concat(p.sent[0][gaugeColumn], p.sent[1][gaugeColumn]), publish.Sample.IsMarker))
		shown := publish.TimesOf(p.values(gaugeColumn))
		for n, next := range shown[1:] {
			last := shown[n]
			isHidden := func(t int64) bool { return last+p.every*3/4 <= t && t <= next-p.every*3/4 }
			if isStep := next-last <= p.every*3/2; !isStep && slices.ContainsFunc(supplied, isHidden) {
				t.Errorf("seed %d: a replica has a scrape between %d and %d", seed, last, next)
			} else if isStep && !p.isClean(gaugeColumn, next-1) && last > 20*second && next < spellPairEnds-20*second {
				t.Errorf("seed %d: the step from %d to %d is named", seed, last, next)
			}
		}
	}
}
