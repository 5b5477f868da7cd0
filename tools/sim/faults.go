package sim

import (
	"slices"

	"vouch/internal/collector/stream"
	"vouch/internal/wire/batch"
)

// A fault starts now, and arranges its own end if it has one.
type fault func(*scenario)

var faults = []fault{
	straggle, slowScrapes, cutOffDepot, loseAcks, splitScrapes, skewClock, killHost, killHost, signOff, doubleCollector,
	resetCounters, churn, replay, replay, sendLate, sendLate, moveExtremes, outlastEpoch,
	delayPlans, (*scenario).replan, (*scenario).replan,
	stopLog, overload, crashServer, crashServer, pauseServer, loseReports, suspend,
}

// awhile changes a setting, and sets it back to zero within a time.
func awhile[T any](s *scenario, what string, setting *T, value T, most int64) {
	span := s.between(second, most)
	s.tell("%s: %v for %s", what, value, duration(span))
	*setting = value
	s.after(span, func() { *setting = *new(T) })
}

func (s *scenario) anyHost() *host     { return pick(s.world, s.hosts...) }
func (s *scenario) anyServer() *server { return pick(s.world, s.servers...) }

func straggle(s *scenario) {
	h := s.anyHost()
	awhile(s, h.id+" straggles", &h.link.delay, s.between(second, 15*second), minute)
}

func slowScrapes(s *scenario) {
	h := s.anyHost()
	awhile(s, h.id+" is slow to scrape", &h.scrapeTakes, s.between(100, 14*second), minute)
}

func cutOffDepot(s *scenario) {
	depot, most := s.anyHost().depot, pick(s.world, 30*second, 4*minute, 10*minute)
	for _, h := range s.hosts {
		if h.depot == depot {
			awhile(s, h.id+" is cut off", &h.link.cut, true, most)
		}
	}
}

// outlastEpoch cuts hosts off for so long that their spools, which may be too small, are all they have.
func outlastEpoch(s *scenario) {
	for _, h := range s.hosts {
		if h.spoolBytes > 0 {
			s.tell("%s is cut off for 2m10s", h.id)
			h.link.cut = true
			s.after(130*second, func() { h.link.cut = false })
		}
	}
}

func loseAcks(s *scenario) {
	h := s.anyHost()
	awhile(s, h.id+" loses acks", &h.link.lostAcks, 0.5, 2*minute)
	awhile(s, h.id+" has requests echoed", &h.link.echoes, 0.5, 2*minute)
}

func splitScrapes(s *scenario) {
	for _, h := range s.hosts {
		awhile(s, h.id+" splits its pushes", &h.split, pick(s.world, 50, 3*second, 4900, 14*second), 2*minute)
	}
}

func skewClock(s *scenario) {
	h := s.anyHost()
	awhile(s, h.id+" has its clock off", &h.skew, pick(s.world, -5*minute, -2*minute, -20*second, -3*second, 3*second, 50*second, 3*minute), 3*minute)
}

func resetCounters(s *scenario) {
	for _, h := range s.hosts {
		if s.chance(0.5) {
			s.tell("%s resets its counters", h.id)
			h.requests = 0
		}
	}
}

func churn(s *scenario) {
	for _, h := range s.hosts {
		if h.churned = s.chance(0.5); h.churned {
			s.tell("%s replaces a series", h.id)
		}
	}
}

// killHost mostly cuts the host off first, so that there is something in its spool.
func killHost(s *scenario) {
	h, away := s.anyHost(), pick(s.world, second, 8*second, 40*second, 3*minute, 60*minute)
	if h.pushes {
		awhile(s, h.id+" is dead", &h.dead, true, away)
	}
	if len(h.collectors) == 0 {
		return
	}
	c, wait := h.collectors[0], pick(s.world, 0, 20*second, minute)
	if wait > 0 {
		s.tell("%s is cut off", h.id)
		h.link.cut = true
	}
	var backup string
	s.after(wait/2, func() { backup = c.copySpool() })
	s.after(wait, func() {
		h.link.cut = false
		if c.killed {
			return
		}
		dir, lostAfter, fate := c.dir, c.newest-unspooled-c.interval, pick(s.world, "intact", "cut short", "old", "gone")
		switch fate {
		case "cut short":
			s.must(cutShort(dir, s.between(1, 20)))
		case "old":
			dir, lostAfter = backup, batch.Never
		case "gone":
			dir, lostAfter = h.newSpool(), batch.Never
		}
		s.tell("%s is killed for %s, its spool %s", h.id, duration(away), fate)
		c.kill(lostAfter)
		s.after(away, func() { h.restart(dir) })
	})
}

func (h *host) restart(dir string) {
	h.tell("a collector starts on %s", h.id)
	if len(h.collectors) > 0 {
		h.oracle.Forgive(h.id, batch.Never)
	}
	h.startCollector(dir)
}

func signOff(s *scenario) {
	h := s.anyHost()
	if len(h.collectors) != 1 {
		return
	}
	c := h.collectors[0]
	s.tell("%s signs off", h.id)
	c.stopping, c.sequencer.SignOff = true, true
	if len(c.holds) > 0 { // A scrape that is under way is abandoned now, and not when it would have ended.
		s.oracle.Forgive(h.id, slices.Min(c.holds))
	}
	c.advance(nil)
	s.after(5*second, func() {
		if !c.killed {
			c.kill(batch.Never)
			s.after(s.between(0, minute), func() { h.restart(c.dir) })
		}
	})
}

func doubleCollector(s *scenario) {
	h := s.anyHost()
	if len(h.collectors) != 1 {
		return
	}
	dir := h.newSpool()
	if s.seed%4 < 2 { // It has a copy of the first one's folder, so they fence each other.
		dir = h.collectors[0].copySpool()
	}
	h.restart(dir)
	s.after(s.between(5*second, 2*minute), func() {
		if len(h.collectors) > 1 {
			s.tell("one of the collectors of %s ends", h.id)
			pick(s.world, h.collectors...).kill(batch.Never)
		}
	})
}

// replay sends some of a host's samples again by another way, batched anew, a few with other values.
func replay(s *scenario) {
	h := s.anyHost()
	if len(h.taken) == 0 {
		return
	}
	from := s.random.IntN(len(h.taken))
	for range s.between(1, 3) {
		samples := slices.Clone(h.taken[from:min(from+int(s.between(1, 40)), len(h.taken))])
		for i := range samples {
			if samples[i].H == nil && s.chance(0.1) {
				samples[i].F = 1000
			}
		}
		s.tell("%d samples of %s from %s on are replayed", len(samples), h.id, clock(samples[0].T))
		s.interject(h, samples)
		from += len(samples) / 2
	}
}

// sendLate adds samples between a host's own, or in a series of their own.
func sendLate(s *scenario) {
	h, t := s.anyHost(), s.now-s.between(0, pick(s.world, 20*second, 4*minute))
	l := pick(s.world, h.series("load"), h.series("load"), h.series("requests_total", "code", "200"), h.series("queue", "job", "late"))
	s.tell("%s gets a late sample at %s", l, clock(t))
	s.interject(h, []stream.Sample{{Labels: l, T: t, F: pick(s.world, 0.5, 50, 500)}})
}

// moveExtremes gives every host another load at a recent step, so that the maximum there must go.
func moveExtremes(s *scenario) {
	t := s.now - s.now%(15*second) - 15*second*s.between(1, 3)
	s.tell("every load is revised at %s", clock(t))
	for _, h := range s.hosts {
		s.interject(h, []stream.Sample{{Labels: h.series("load"), T: t, F: float64(s.between(1, 9))}})
	}
}

// interject pushes samples behind the host's back.
func (s *scenario) interject(h *host, samples []stream.Sample) {
	s.send(encode(h.id, batch.Push, samples), link{delay: s.between(0, second), echoes: 0.3}, func([]batch.Verdict) {})
}

func delayPlans(s *scenario) {
	for _, h := range s.hosts {
		awhile(s, h.id+" gets plans late", &h.planDelay, pick(s.world, -1, 0, 20*second, 90*second), 4*minute)
	}
	s.replan()
}

func stopLog(s *scenario) {
	most := pick(s.world, 4*second, 40*second)
	for _, l := range s.logs {
		if s.chance(0.7) {
			awhile(s, "a log is down", &l.down, true, most)
		}
	}
}

func overload(s *scenario) {
	awhile(s, "a log takes only ticks", &pick(s.world, s.logs...).full, true, 40*second)
}

func crashServer(s *scenario) {
	if server := s.anyServer(); server.up() {
		s.tell("%s crashes", server.name)
		server.stop()
		s.after(pick(s.world, 100, 3*second, 30*second), server.start)
	}
}

func pauseServer(s *scenario) {
	server := s.anyServer()
	awhile(s, server.name+" is cut off from the log", &server.paused, true, 15*second)
	sendLate(s)
}

func loseReports(s *scenario) {
	server := s.anyServer()
	awhile(s, server.name+" is not heard", &server.unheard, true, minute)
}

// suspend takes a world past the time at which the roster forgets series.
func suspend(s *scenario) {
	s.freeze(pick(s.world, 14*minute, 17*minute, 19*minute, s.limits.Retire.Milliseconds()+14*minute))
}
