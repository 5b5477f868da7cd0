package query_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

// A churn is a target whose series of one metric keep beginning and ending, and a pair that scrapes it. Its times are seconds.
type churn struct {
	rng      *rand.Rand
	every    int
	lives    [][2]int
	arrivals map[int][]*batch.Batch
}

const churnTurns = 24

func newChurn(seed uint64, every int) *churn {
	c := &churn{rng: rand.New(rand.NewPCG(seed, 0)), every: every, arrivals: map[int][]*batch.Batch{}}
	c.lives = [][2]int{{0, churnTurns * every}}
	for range 12 {
		begins := 6*every + c.rng.IntN(10*every)
		c.lives = append(c.lives, [2]int{begins, begins + every + c.rng.IntN(4*every)})
	}
	return c
}

// scrape has a replica send each sample by itself, up to 4 s late.
func (c *churn) scrape(t *testing.T, replica batch.HAReplica, turns int) {
	for at := c.every + c.rng.IntN(c.every); at < turns*c.every; at += c.every {
		var page strings.Builder
		page.WriteString("up{instance='a',job='j'} 1")
		for i, life := range c.lives {
			exposed := func(at int) bool { return life[0] <= at && at < life[1] }
			if exposed(at) {
				page.WriteString(fmt.Sprintf("\nx{instance='a',job='j',i='%d'} 1", i))
			} else if exposed(at - c.every) {
				page.WriteString(fmt.Sprintf("\nx{instance='a',job='j',i='%d'} stale", i))
			}
		}
		for _, series := range querytest.Series(t, fromStart(at), 0, page.String()) {
			b := &batch.Batch{Producer: "a", HAReplica: replica}
			b.Samples.Add(series.Metric, series.Floats, nil)
			arrives := at + c.rng.IntN(5)
			c.arrivals[arrives] = append(c.arrivals[arrives], b)
		}
	}
}

// The two see each change at another moment, so hardly two of their scrapes are alike. That is no disagreement.
func TestAHealthyPairIsNotNamedWhileSeriesComeAndGo(t *testing.T) {
	for seed := range uint64(30) {
		every := []int{10, 30, 60}[seed%3]
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newScene(t)
			c := newChurn(seed, every)
			c.scrape(t, 1, churnTurns)
			c.scrape(t, 2, churnTurns)
			var named, namedLater []int
			end := (churnTurns - 1) * every
			for now := every; now < end; now++ {
				s.until(now)
				for _, b := range c.arrivals[now] {
					s.Send(b)
				}
				if now < 5*every {
					continue
				}
				if _, clean := s.valueAt(`sum(x)`, now); !clean {
					named = append(named, now)
				}
			}
			for at := 5 * every; at < end; at++ {
				if _, clean := s.valueAt(`sum(x)`, at); !clean {
					namedLater = append(namedLater, at)
				}
			}
			if named != nil || namedLater != nil {
				t.Errorf("every %d s: named at %v, and afterwards for %v", every, named, namedLater)
			}
		})
	}
}
