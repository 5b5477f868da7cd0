package roster

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/roster/lane"
	"vouch/internal/wire/batch"
	"vouch/tools/testkit"
)

var crowdedSeeds = flag.Int("crowded-seeds", 30, "how many pairs TestAPairThatHasOnlyBeenLateIsNotNamedAfterwards plays")

// A crowdedPair loses nothing. But for a minute all queues of both replicas are slow, as when the cluster is overloaded.
type crowdedPair struct {
	joins  bool  // the second replica begins just then
	churns bool  // a few series are replaced meanwhile
	offset int64 // of the second replica's scrapes
}

const crowdedInterval, crowdedFrom, crowdedUntil, crowdedEnd = 6000, start + 120_000, start + 180_000, start + 300_000

func (c crowdedPair) scrape(at, replaced int64) (scrape []*queuedSample) {
	add := func(f float64, name string, more ...string) {
		series := labels.FromStrings(append(more, "__name__", name, "instance", "h", "job", "j")...)
		scrape = append(scrape, &queuedSample{series: series, FPoint: promql.FPoint{T: at, F: f}})
	}
	add(1, "up")
	for n := range 30 {
		wandering := rand.New(rand.NewPCG(uint64(n), uint64(at))).Float64()
		add(float64((at-start)/1000*int64(n)), "requests_total", "n", fmt.Sprint(n))
		add(float64(at-start), "latency_count", "n", fmt.Sprint(n))
		add(wandering, "load", "n", fmt.Sprint(n))
	}
	for n := range 4 {
		pod := "old"
		if at >= replaced {
			pod = "new"
		}
		if replaced <= at && at < replaced+crowdedInterval {
			add(math.Float64frombits(value.StaleNaN), "pod_seconds_total", "n", fmt.Sprint(n), "pod", "old")
		}
		add(float64(at-start), "pod_seconds_total", "n", fmt.Sprint(n), "pod", pod)
	}
	return scrape
}

func (c crowdedPair) pieces(rng *rand.Rand) (pieces []queuedPiece) {
	const queues, flush = 16, 3000
	apart := 6000 + rng.Int64N(40_000)
	replaced := batch.Forever
	if c.churns {
		replaced = crowdedFrom + rng.Int64N(crowdedUntil-crowdedFrom)
	}
	for replica := range int64(2) {
		var free [queues]int64
		var behind int64
		first := start + replica*c.offset
		if replica == 1 && c.joins {
			first += crowdedFrom - start
		}
		for at := first; at < crowdedEnd; at += crowdedInterval {
			var queued [queues][]*queuedSample
			for _, s := range c.scrape(at, replaced) {
				queue := labels.StableHash(s.series) % queues
				queued[queue] = append(queued[queue], s)
			}
			spread := int64(flush)
			behind = max(0, behind-crowdedInterval/2)
			if crowdedFrom <= at && at < crowdedUntil {
				spread, behind = apart, behind+rng.Int64N(crowdedInterval*2)
			}
			for queue, samples := range queued {
				free[queue] = max(free[queue]+1, at+behind+rng.Int64N(spread))
				if samples != nil {
					pieces = append(pieces, queuedPiece{arrives: free[queue], replica: batch.HAReplica(1 + replica), samples: samples})
				}
			}
		}
	}
	slices.SortStableFunc(pieces, func(a, b queuedPiece) int { return cmp.Compare(a.arrives, b.arrives) })
	return pieces
}

func TestAPairThatHasOnlyBeenLateIsNotNamedAfterwards(t *testing.T) {
	pairs := []crowdedPair{{}, {offset: 2500}, {churns: true}, {joins: true}, {joins: true, churns: true}}
	for seed := range uint64(*crowdedSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if err := pairs[seed%uint64(len(pairs))].play(t, seed); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestASeriesThatIsReplacedWhileAPairIsLateIsNotNamedAfterwards(t *testing.T) {
	testkit.KnownIssue(t, "two-senders-in-several-troubles", crowdedPair{offset: 2500, churns: true}.play(t, 16))
}

// play returns what is named in the end.
func (c crowdedPair) play(t *testing.T, seed uint64) (named error) {
	s := newQueuedShard()
	for _, piece := range c.pieces(rand.New(rand.NewPCG(seed, 1))) {
		for s.clock != 0 && s.clock+250 < piece.arrives {
			s.record(t, s.clock+250, nil)
		}
		s.record(t, piece.arrives, &piece)
		p := s.producers[0]
		waits := func(l *lane.Lane) bool {
			return l.State() == lane.Live && l.Progress().Complete <= s.clock-crowdedInterval
		}
		if p.state == Live && p.complete < s.clock-50_000 && !slices.ContainsFunc(p.Lanes, waits) {
			t.Fatalf("at %d all answers wait at %d, though no lane does", s.clock-start, p.complete-start)
		}
	}
	for _, a := range s.View().Members(nil)[0].Catalog.Absences() {
		named = errors.Join(named, fmt.Errorf("%+v: %d series stay named from %d to %d", c, a.Series.Len(), a.From-start, a.To-start))
	}
	return named
}
