package publish_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"vouch/internal/roster/publish"
	"vouch/internal/wire/batch"
	"vouch/tools/testkit"
)

var healthySeeds = flag.Int("healthy-seeds", 40, "how many pairs to try of which one replica is well at any time")

// newHealthyPair returns a pair whose replicas have their troubles one at a time, each long after the other has recovered.
func newHealthyPair(seed uint64) (*faultyPair, []message) {
	rng := rand.New(rand.NewPCG(seed, 4))
	every := []int64{2000, 5000, 15_000}[rng.IntN(3)]
	p := newPair(rng, every, 37*second, 100*second+16*every)
	var troubles [2]faults
	kind := []string{"", "freeze", "cut", "kill", "fail"}[seed%5]
	for t := 20*second + 4*every; kind != "" && t < p.ends-4*every-20*second; {
		lane, f := rng.IntN(2), fault{kind, t, t + p.between(3*second, 20*second)}
		troubles[lane], t = append(troubles[lane], f), f.to+3*every+p.between(15*second, 30*second)
	}
	return p, append(p.messagesWith(0, troubles[0]), p.messagesWith(1, troubles[1])...)
}

func TestAPairWithOneHealthyReplicaNamesNobody(t *testing.T) {
	for seed := range uint64(*healthySeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if err := playHealthy(seed); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestASeriesThatIsReplacedAtAFailoverIsNotNamed(t *testing.T) {
	testkit.KnownIssue(t, "a-series-replaced-at-a-failover-is-named", playHealthy(143))
}

// playHealthy returns the first answer that names such a pair.
func playHealthy(seed uint64) (err error) {
	p, messages := newHealthyPair(seed)
	p.afterRecord = func() {
		if named := p.namedUnderSeal().Within(batch.Span{From: 4 * p.every, To: p.ends - p.every}); named != nil && err == nil {
			err = fmt.Errorf("named: at %d, %v is named; every %d, %v", p.now, named, p.every, p.story)
		}
	}
	p.play(messages)
	return err
}

// namedUnderSeal returns the times for which an answer would name the host now.
func (p *producer) namedUnderSeal() publish.Spans {
	for _, host := range p.mirror.Roster().Members(nil) {
		return p.named().Within(batch.Span{From: batch.Never, To: min(host.Seal-start, p.now)})
	}
	return nil
}

func TestTheFallOfAGaugeInAThawedReplicaIsNoConflict(t *testing.T) {
	for thaw := int64(201); thaw < 210; thaw++ {
		for thawed := range publish.Lane(2) {
			p, begins := newProducer(named("load"), named("y_total"), named("up")), 3+20*int64(thawed)
			all := slices.Concat(scrapes(1-thawed, 10, 300, 10), scrapes(thawed, begins, 190, 10), scrapes(thawed, thaw, thaw+1, 10), scrapes(thawed, 213, 300, 10))
			for n, m := range all {
				if m.column == 0 && m.T > 210*second {
					all[n].F = 200.5
				}
			}
			p.senders[thawed] = &batch.Batch{Producer: "h", HAReplica: batch.HAReplica(thawed + 1), Origin: 7}
			p.play(all)
			if p.named() != nil {
				t.Errorf("after replica %d has thawed at %d s, %v is named", thawed, thaw, p.named())
			}
		}
	}
}

// slowQueues returns a replica's scrapes of three series, each by a queue that takes up to an interval. Each value is its scrape's time.
func slowQueues(rng *rand.Rand, lane publish.Lane, freeze faults) (all []message) {
	const every = 5 * second
	var turns []int64
	for t := rng.Int64N(every); t < 120*second; t += every {
		if f, frozen := freeze.at(t, "freeze"); frozen {
			turns = append(turns, f.to)
		} else {
			turns = append(turns, t)
		}
	}
	turns = slices.Compact(turns)
	for column := range int32(3) {
		last := int64(0)
		for _, t := range turns {
			arrives := t + 100 + rng.Int64N(every-100)
			if f, frozen := freeze.at(arrives, "freeze"); frozen {
				arrives = f.to + rng.Int64N(300)
			}
			last = max(arrives, last+1)
			all = append(all, message{last, lane, column, publish.Sample{T: t, F: float64(t)}})
		}
	}
	return all
}

func TestAPauseTearsNoScrapeOfATargetWithoutAnUp(t *testing.T) {
	for seed := range uint64(5 * *healthySeeds) {
		rng, p := rand.New(rand.NewPCG(seed, 5)), newProducer(named("x"), named("y"), named("z"))
		var freezes [2]faults
		from := 60*second + rng.Int64N(10*second)
		freezes[seed%2] = faults{{"freeze", from, from + 3*second + rng.Int64N(6*second)}}
		p.play(append(slowQueues(rng, 0, freezes[0]), slowQueues(rng, 1, freezes[1])...))
		for at := int64(50 * second); at < 100*second; at += second / 2 {
			var shown []float64
			for i := range int32(3) {
				if p.isClean(i, at) {
					shown = append(shown, p.published(i)[place(p.published(i), at+1)-1].F)
				}
			}
			if len(shown) == 3 && slices.Min(shown) != slices.Max(shown) {
				t.Errorf("seed %d: a clean answer for %d is mixed: %v", seed, at, shown)
				break
			}
		}
	}
}
