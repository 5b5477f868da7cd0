package query_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

// sendDeadline is for how long a Prometheus lets a request fill.
const sendDeadline = 5000

// inRequests returns an agent's pushes as a Prometheus sends them: together, at each deadline after a first.
func (s *scene) inRequests(instance string, a agent, first int64) (requests []arrival) {
	pushes := pushesOf(instance, a)
	for at := first; len(pushes) > 0; at += sendDeadline {
		var request *batch.Batch
		var scrapes []*batch.Samples
		for ; len(pushes) > 0 && pushes[0].at <= at; pushes = pushes[1:] {
			request = s.decode(pushes[0])
			scrapes = append(scrapes, &request.Samples)
		}
		if request != nil {
			request.Samples = batch.Join(scrapes...)
			requests = append(requests, arrival{at, request.AppendTo(nil)})
		}
	}
	return requests
}

// wantNoLapse asks for the present before and after each request. A conflict must be named by some time, and from then on no answer may be clean.
func (s *scene) wantNoLapse(requests []arrival, namedBy int64) {
	s.t.Helper()
	slices.SortStableFunc(requests, func(a, b arrival) int { return cmp.Compare(a.at, b.at) })
	known := false
	ask := func() {
		a, err := s.Ask(`sum(load)`, querytest.At(s.Now()), querytest.MinCoverage(0))
		if err == nil {
			named := a.Certificate.Producers.Absent
			if known && len(named) == 0 {
				s.t.Fatalf("the conflict has lapsed at %d", s.Now()-epoch)
			}
			known = known || len(named) > 0 && named[0].Advice != ""
		}
		if !known && s.Now()-epoch > namedBy {
			s.t.Fatalf("no conflict is named at %d", s.Now()-epoch)
		}
	}
	for n, request := range requests {
		s.Advance(time.Duration(epoch+request.at-s.Now()) * time.Millisecond)
		ask()
		s.deliver(request)
		if n == len(requests)*3/4 {
			s.Restart()
		}
		ask()
	}
}

func TestAConflictDoesNotLapseWhileOneAgentsRequestIsAheadOfTheOthers(t *testing.T) {
	turns := [][]int64{{0, 1000}, {0, 667, 1333}, {0, 0, 1000}, {0, 1, 2}}
	rng := rand.New(rand.NewPCG(3, 4))
	for range 30 {
		turns = append(turns, []int64{rng.Int64N(2000), rng.Int64N(2000), rng.Int64N(2000)})
	}
	for n, offsets := range turns {
		startedWithin := []int64{300, sendDeadline}[n%2]
		t.Run(fmt.Sprint(offsets), func(t *testing.T) {
			s, rng := newScene(t), rand.New(rand.NewPCG(uint64(n), 0))
			var requests []arrival
			for _, offset := range offsets {
				a := agent{exporter: upFor(1), from: 1000 + offset, to: 50_000, every: 2000, addresses: byWayOf("nat")}
				requests = append(requests, s.inRequests(localhost, a, 1000+rng.Int64N(startedWithin))...)
			}
			s.wantNoLapse(requests, 20_000)
		})
	}
}

func TestAConflictOutlastsAStallOfOneSenderHoweverItWasProven(t *testing.T) {
	for name, c := range map[string]struct {
		instance, address, suffix string
		offset, stall             int64
	}{
		"by uneven gaps":             {localhost, "a", "", 1300, 280_000},
		"by addresses":               {localhost, "b", "", 0, 280_000},
		"by two values for one time": {localhost, "a", "", 0, 280_000},
		"by counters":                {localhost, "a", "_total", 2500, 280_000},
		"by uneven gaps, any name":   {"node-exporter:9100", "a", "", 1300, 35_000},
		"by addresses, any name":     {"node-exporter:9100", "b", "", 0, 35_000},
	} {
		t.Run(name, func(t *testing.T) {
			const stalls = 100_000
			newScene(t).wantNoLapse(pushesOf(c.instance,
				agent{exporter: upFor(1), suffix: c.suffix, from: 5000, to: stalls + c.stall, every: 5000, addresses: byWayOf("a")},
				agent{exporter: upFor(2), suffix: c.suffix, from: 5000 + c.offset, to: stalls, every: 5000, addresses: byWayOf(c.address)},
			), 60_000)
		})
	}
}

func TestAConflictReachesThePresentThoughOneSenderIsAlwaysLate(t *testing.T) {
	newScene(t).wantNoLapse(pushesOf("node-exporter:9100",
		agent{exporter: upFor(1), from: 10_000, to: 400_000, every: 10_000, addresses: byWayOf("nat")},
		agent{exporter: upFor(1), from: 13_000, to: 280_000, every: 10_000, reads: 120_000, addresses: byWayOf("nat")},
	), 190_000)
}

func TestAConflictOutlastsAnOutageOfAllItsSenders(t *testing.T) {
	const down, back = 100_000, 700_000
	var requests []arrival
	for n := range int64(2) {
		for _, push := range pushesOf("node-exporter:9100", agent{exporter: upFor(1), from: 10_000 + 3000*n, to: 760_000, every: 10_000, addresses: byWayOf("nat")}) {
			if push.at > down {
				push.at = max(push.at, back+20_000*n)
			}
			requests = append(requests, push)
		}
	}
	newScene(t).wantNoLapse(requests, 60_000)
}

// To name both for good would withhold a target for ever after two of its scrapers have overlapped.
func TestASenderThatStallsForLongEndsAConflictLikeOneThatWasStopped(t *testing.T) {
	a := agent{exporter: upFor(1), from: 10_000, to: 200_000, every: 10_000, addresses: byWayOf("nat")}
	stopped := agent{exporter: upFor(1), from: 13_000, to: 100_000, every: 10_000, addresses: byWayOf("nat")}
	stalled := stopped
	stalled.from, stalled.to, stalled.reads = 103_000, 200_000, 100_000
	soFar := slices.DeleteFunc(pushesOf("db-1:9100", a, stopped, stalled), func(push arrival) bool { return push.at > 200_000 })
	alikeWorlds(t, pushesOf("db-1:9100", a, stopped), soFar).want(`sum(load)`, 200, "10")
}

func TestAConflictEndsThoughTheSenderThatIsLeftIsOftenHeldUp(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	busy := agent{exporter: upFor(1), from: 10_000, to: 600_000, every: 10_000, addresses: byWayOf("a")}
	busy.late = func(turn int64) int64 { return min(turn/12, 1) * rng.Int64N(2) * rng.Int64N(4000) }
	s := newScene(t).play(pushesOf(localhost, busy, agent{exporter: upFor(1), from: 13_000, to: 100_000, every: 10_000, addresses: byWayOf("b")}))
	s.wantConflict(`sum(load)`, 20, 400, true)
	s.wantConflict(`sum(load)`, 480, 590, false)
}
