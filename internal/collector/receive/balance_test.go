package receive

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"
)

// A pool is gateways behind a balancer that gives each new connection to any that is up.
type pool struct {
	gateways    [2]balance
	up          int
	now         time.Time
	queues      [700]struct{ gateway, connection int }
	connections int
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
			if p.gateways[q.gateway].letsGo(strconv.Itoa(q.connection), p.now) {
				q.connection = 0
			}
			share += float64(1-q.gateway) / float64(len(p.queues))
		}
	}
	return share
}

func TestAGatewayGetsItsSendersBackAndFewMoveOtherwise(t *testing.T) {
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
