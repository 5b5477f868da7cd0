package sim

import (
	"math/rand/v2"
	"time"

	clusterclock "vouch/internal/clock"
)

// A machine has a wall clock that can be stepped, and the real cluster clock on top of it. The oracle
// knows only the true time, so any step that reaches a record, a sample or a query breaks a promise.
type machine struct {
	wallSkew int64
	clock    *clusterclock.Clock
}

func (m *machine) source(w *world) clusterclock.Source {
	began := w.now
	return func() (wall, monotonic time.Duration) { return duration(w.now + m.wallSkew), duration(w.now - began) }
}

// startClock is for a server that starts, and that has saved its clock if it ran before.
func (s *server) startClock() {
	old := s.clock
	s.clock = clusterclock.NewServer(s.name, s.source(s.world))
	if old != nil {
		uptime := clusterclock.Uptime{Boot: "only"}
		s.clock.Resume(old.Save(uptime), uptime)
	}
}

func (h *host) startClock() { h.clock = clusterclock.NewCollector(h.source(h.world)) }

// steerClocks has the servers that are up probe each other.
func (w *world) steerClocks() bool {
	for _, s := range w.servers {
		for _, other := range w.servers {
			if other != s && other.up() && !s.paused && !other.paused {
				s.clock.Hear(other.name, other.clock.Read(), 0)
			}
		}
		s.clock.Steer(len(w.servers))
		if s.up() && s.clock.Doubt() != nil && w.now > origin {
			w.fail("%s doubts the time: %v", s.name, s.clock.Doubt())
		}
	}
	return true
}

// hearTime is what a collector does with a reply.
func (c *collector) hearTime(sent int64) {
	if s := c.servers[int(sent)%len(c.servers)]; s.up() {
		c.clock.Follow(s.clock.Read().Time, duration(c.now-sent))
	}
}

// stepClocks keeps stepping the wall clocks of one server and of any host, for seconds or for good. It has its own
// source of randomness, so that it comes on top of whatever else a seed does.
func (s *scenario) stepClocks() {
	random := rand.New(rand.NewPCG(s.seed, 1))
	wrong := s.servers[random.IntN(len(s.servers))]
	s.every(10*second, 23*second, func() bool {
		name, m := wrong.name, &wrong.machine
		if h := s.hosts[random.IntN(len(s.hosts))]; !h.pushes && random.IntN(2) == 0 {
			name, m = h.id, &h.machine
		}
		skews := []int64{0, -24 * 60 * minute, -10 * minute, -5 * second, 5 * second, 150 * second, 60 * minute}
		m.wallSkew = skews[random.IntN(len(skews))]
		s.tell("the wall clock of %s is stepped to %s ahead", name, duration(m.wallSkew))
		s.reached["clock steps"]++
		if random.IntN(2) == 0 {
			s.after(3*second, func() { m.wallSkew = 0 })
		}
		return true
	})
}
