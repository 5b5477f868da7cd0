package publish_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/roster/publish"
)

var drainSeeds = flag.Int("drain-seeds", 20, "how many random backlogs to try")

// A drain is a pair that is cut off, and then sends its backlogs by three queues each, which drain at rates of their own.
// Its target has some steady series, and one of a kind that is replaced every few scrapes. Times are in seconds.
type drain struct {
	*producer
	rng *rand.Rand
}

const steadySeries, churnEvery, drainEnds = 4, 30, 400

func newDrain(seed uint64) drain {
	series := []labels.Labels{named("up")}
	for i := range steadySeries {
		series = append(series, named(fmt.Sprint("x", i)))
	}
	for i := range drainEnds/churnEvery + 1 {
		series = append(series, named("churn", "n", fmt.Sprint(i)))
	}
	return drain{newProducer(series...), rand.New(rand.NewPCG(seed, 0))}
}

func (d drain) messages(lane publish.Lane) (all []message) {
	cut, back := 100+d.rng.Int64N(30), 150+d.rng.Int64N(80)
	var lag, speed [3]int64
	for q := range lag {
		lag[q], speed[q] = d.rng.Int64N(3)*d.rng.Int64N(10), 2+d.rng.Int64N(3)*d.rng.Int64N(10)
	}
	queue := d.rng.Perm(len(d.names))
	send := func(column int, t int64, v float64) {
		m, q := punctual(lane, int32(column), t, v), queue[column]%3
		m.arrives += int64(q) * 300
		if t >= cut {
			m.arrives = max(m.arrives, (back+lag[q])*second+(t-cut)*second/speed[q])
		}
		all = append(all, m)
	}
	for t := int64(lane) * d.rng.Int64N(10); t < drainEnds; t += 10 {
		send(0, t, 1)
		for i := range steadySeries {
			send(1+i, t, float64(t))
		}
		current := 1 + steadySeries + int(t/churnEvery)
		send(current, t, 1)
		if t >= 10 && (t-10)/churnEvery != t/churnEvery {
			send(current-1, t, stale)
		}
	}
	return all
}

// check holds every clean answer about the past to one whole and recent scrape.
func (d drain) check() error {
	for t := int64(60 * second); t < d.now; t += 3 * second {
		churns, isClean := 0, true
		for i := range int32(len(d.names)) {
			published := d.published(i)
			n := place(published, t+1)
			shown := n > 0 && !published[n-1].IsMarker()
			switch {
			case !d.isClean(i, t):
				isClean = isClean && i <= steadySeries
			case i > steadySeries && shown:
				churns++
			case i <= steadySeries && (!shown || t-published[n-1].T > interval*3/2):
				return fmt.Errorf("at %d, the answer for %v at %d is clean, and lacks its scrape", d.now, d.names[i], t)
			}
		}
		if isClean && (churns > 1 || churns == 0 && d.now > (drainEnds-20)*second && t < d.now-interval) { // Nobody awaits a series' first sample.
			return fmt.Errorf("at %d, a clean answer for %d has %d series of which there is always one", d.now, t, churns)
		}
	}
	return nil
}

func TestAnswersAreWholeOrNamedWhileTheQueuesOfAPairDrain(t *testing.T) {
	for seed := range uint64(*drainSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			d := newDrain(seed)
			d.afterRecord = func() {
				if err := d.check(); err != nil {
					t.Fatal(err)
				}
			}
			d.play(append(d.messages(0), d.messages(1)...))
			if faults := d.faults(); faults != nil || d.changes > 0 {
				t.Errorf("%d clean answers change, and the faults are %v", d.changes, faults)
			}
		})
	}
}
