package query_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"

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

// It sends the same as one that was stopped, and so both are named like any silent host.
func TestTheSenderOfAConflictIsNamedHoweverLongItStalls(t *testing.T) {
	for name, c := range map[string]struct {
		suffix       string
		other        float64
		stalls, ends int64
		named        bool
	}{
		"two gauges":             {"", 2, 100_000, 900_000, true},
		"two counters":           {"_total", 2, 100_000, 900_000, true},
		"after a long conflict":  {"_total", 2, 500_000, 3000_000, true},
		"long after a rollout":   {"_total", 2, 100_000, 1200_000, false},
		"two scrapers of a host": {"_total", 1, 500_000, 800_000, false},
	} {
		t.Run(name, func(t *testing.T) {
			left := agent{exporter: upFor(1), suffix: c.suffix, from: 10_000, to: c.ends, every: 10_000, addresses: byWayOf("nat")}
			silent := agent{exporter: upFor(c.other), suffix: c.suffix, from: 13_000, to: c.stalls, every: 10_000, addresses: byWayOf("nat")}
			s := newScene(t).play(pushesOf("db-1:9100", left, silent))
			s.wantNamed(`sum(load)`, int(c.ends/1000), c.named)
			s.Send(&batch.Batch{Producer: "db-1:9100", Kind: batch.Retire})
			left.from, left.to = c.ends+10_000, c.ends+200_000
			s.play(pushesOf("db-1:9100", left)).wantNamed(`sum(load)`, int(left.to/1000), false)
		})
	}
}

func TestAConflictEndsThoughTheSenderThatIsLeftIsOftenHeldUp(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	busy := agent{exporter: upFor(1), from: 10_000, to: 1700_000, every: 10_000, addresses: byWayOf("a")}
	busy.late = func(turn int64) int64 { return min(turn/12, 1) * rng.Int64N(2) * rng.Int64N(4000) }
	s := newScene(t).play(pushesOf(localhost, busy, agent{exporter: upFor(1), from: 13_000, to: 100_000, every: 10_000, addresses: byWayOf("b")}))
	s.wantConflict(`sum(load)`, 20, 400, true)
	for at := 480; at <= 590; at += 2 {
		s.want(`sum(load)`, at, "10; "+localhost+" conflict")
	}
	s.wantConflict(`sum(load)`, 1580, 1690, false)
}

// Until its up comes, a second scraper's samples are published like those of a backfill.
func TestAScrapeThatCameBeforeItsSendersFirstUpIsNotCountedTwiceInSilence(t *testing.T) {
	for _, late := range []int{0, 2, 12, 40} {
		t.Run(fmt.Sprint(late), func(t *testing.T) {
			const x, up = "x{instance='a',job='j'} 1", "up{instance='a',job='j'} 1"
			s := newScene(t)
			s.senders["collector"] = &sender{series: x + "\n" + up, every: 5, scrapes: true, stream: 1}
			for at := 60; at <= 160; at++ {
				s.until(at)
				if at-late >= 60 && (at-late)%5 == 2 {
					s.pushScraped("a", at-late, up)
				}
				if at%5 == 2 {
					s.pushScraped("a", at, x)
				}
			}
			for at := 60; at <= 110; at += 5 {
				a, err := s.Ask(`count_over_time(x[20s])`, querytest.At(fromStart(at)), querytest.MinCoverage(0))
				if err != nil {
					t.Fatal(err)
				}
				count, clean := a.Value.(promql.Vector)[0].F, len(a.Certificate.Producers.Absent) == 0
				if clean && count != 4 || !clean && (late == 0 || at > 95+late) {
					t.Errorf("at %d the count is %v, and names %v", at, count, a.Certificate.Producers.Absent)
				}
			}
		})
	}
}

func TestAPairWhoseLabelGatewaysBeginToDropLeavesNoSeriesBehind(t *testing.T) {
	for _, sideBySide := range []int64{0, 60_000} {
		t.Run(fmt.Sprint(sideBySide), func(t *testing.T) {
			const changes = 100_000
			viaNew := func(turn int64) bool {
				return turn > changes+sideBySide || turn > changes && turn < changes+sideBySide/2
			}
			history := []stint{{series: "other{instance='a',job='k',pod='p-0'} 1", from: 5000, to: changes, every: 5000}}
			for n, pod := range []string{"p-0", "p-1"} {
				series := func(label string) string {
					return "up{instance='a',job='j'" + label + "} 1\nx{instance='a',job='j'" + label + "} 10"
				}
				scrapes := stint{series: series(",prometheus_replica='" + pod + "'"), from: 5000 + 1300*int64(n), to: 240_000, every: 5000, lost: viaNew}
				history = append(history, scrapes)
				scrapes.series, scrapes.as.HAReplica = series(""), batch.HAReplicaOf([]byte(pod))
				scrapes.lost = func(turn int64) bool { return !viaNew(turn) }
				history = append(history, scrapes)
			}
			s := sendAll(t, arrivals(t, history))
			s.want(`sum(x)`, 95, "20")
			for at := int(changes+sideBySide)/1000 + 10; at < 240; at += 5 {
				s.want(`sum(x) + sum(up)`, at, "11")
			}
			s.wantNamed(`sum(other)`, 230, true)
		})
	}
}
