package receive

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"vouch/internal/wire/batch"
)

// A pool is gateways behind a balancer that gives each new connection to any that is up.
type pool struct {
	gateways    [2]balance
	up          int
	now         time.Time
	queues      [700]struct{ gateway, connection int }
	connections int
	samples     int // of each push
}

// run has every queue push once a second, and returns the first gateway's share at the end.
func (p *pool) run(d time.Duration) (share float64) {
	for end := p.now.Add(d); p.now.Before(end); p.now = p.now.Add(time.Second) {
		share = 0
		for i := range p.queues {
			q := &p.queues[i]
			if q.connection == 0 || q.gateway >= p.up {
				p.connections++
				q.gateway, q.connection = rand.IntN(p.up), p.connections
			}
			if p.gateways[q.gateway].letsGo(strconv.Itoa(q.connection), p.samples, p.now) {
				q.connection = 0
			}
			share += float64(1-q.gateway) / float64(len(p.queues))
		}
	}
	return share
}

func TestAGatewayGetsItsSmallSendersBackAndFewMoveOtherwise(t *testing.T) {
	for away, within := range map[time.Duration]time.Duration{2 * time.Minute: 3 * time.Minute, time.Hour: time.Hour} {
		p := &pool{up: 2, now: time.Now()}
		p.run(10 * time.Minute)
		if moved := p.connections - len(p.queues); moved > 2*len(p.queues) {
			t.Errorf("in ten calm minutes, queues moved %d times", moved)
		}
		p.up = 1
		p.run(away)
		p.up, p.gateways[1] = 2, balance{}
		share := p.run(within)
		if share < 0.35 || share > 0.68 {
			t.Errorf("%s after the other was away for %s, a gateway has %.2f of the queues", within, away, share)
		}
	}
}

func TestBusyQueuesGoRoundTheGateways(t *testing.T) {
	p := &pool{up: 1, now: time.Now(), samples: 2000}
	p.run(time.Second)
	p.up = 2
	if share := p.run(150 * time.Second); share < 0.35 || share > 0.68 {
		t.Errorf("a gateway has %.2f of the queues", share)
	}
}

func TestAListThatHasRecurredOutlastsItsSendersStayAtAnotherGateway(t *testing.T) {
	const once, twice = 1<<20 | recurredBit, 2 << 20 // A fingerprint may have any bits.
	lists := newSeriesLists()
	lists.remember(once, batch.Digest{1})
	lists.remember(twice, batch.Digest{2})
	lists.recognize([]piece{{fingerprint: twice}})
	for generation := int64(1); generation <= sweepEvery; generation++ {
		lists.age(generation * 2 * listsLife)
		if lists.knows(once) != (generation < 2) || lists.knows(twice) != (generation < sweepEvery) {
			t.Errorf("after %d generations it knows a list that came once: %t; twice: %t", generation, lists.knows(once), lists.knows(twice))
		}
	}
}

type trackingCluster struct {
	Cluster
	allHeard bool
}

func (trackingCluster) Serves(_, _ uint32)  {}
func (c trackingCluster) LetGo(uint32) bool { return c.allHeard }

func TestTheReplyToAConnectionsWorthOfSamplesEndsItUnlessAGatewayIsSilent(t *testing.T) {
	series := sample(1, 1, "__name__", "a", "instance", "x")
	for at := range int64(samplesOfConnection) {
		series.Samples = append(series.Samples, prompb.Sample{Timestamp: 2 + at})
	}
	takesAll := clusterFunc(func(encoded [][]byte) ([]batch.Verdict, error) {
		return slices.Repeat([]batch.Verdict{{Outcome: batch.Saved}}, len(encoded)), nil
	})
	for allHeard, want := range map[bool]string{true: "close", false: ""} {
		g := &gateway{T: t, handler: Handler(trackingCluster{takesAll, allHeard}, defaults)}
		if header := g.write(http.StatusNoContent, "", series); header.Get("Connection") != want {
			t.Errorf("with all gateways heard: %t, the reply has %v", allHeard, header)
		}
	}
}
