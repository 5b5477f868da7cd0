package server

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"time"

	"vouch/internal/clock"
	"vouch/internal/sched/pause"
)

const (
	steerEvery = 100 * time.Millisecond
	// saveClockEvery bounds how far a wrong clock can set the time back over a reboot without being noticed.
	saveClockEvery = 10 * time.Second
)

func (c Config) clockFile() string { return filepath.Join(c.Dir, "clock.json") }

// openClock takes up the clock of the server's last run. Without it, the other servers give the time.
func (c Config) openClock() *clock.Clock {
	opened := clock.NewServer(c.Name, clock.Machine())
	var saved clock.Saved
	if text, err := os.ReadFile(c.clockFile()); err == nil && json.Unmarshal(text, &saved) == nil {
		opened.Resume(saved, clock.ReadUptime())
	}
	return opened
}

func (s *server) clusterTime() (_ time.Time, current bool) {
	current = s.clock.Doubt() == nil
	return s.clock.Now(), current
}

// steerClock acts on the readings that the probes of peers bring, until ctx ends.
func (s *server) steerClock(ctx context.Context) {
	var logged error
	for running := true; running; running = pause.Beat(ctx, steerEvery) {
		s.clock.Steer(len(s.members.all()))
		if doubt := s.clock.Doubt(); doubt != logged && doubt != clock.ErrUnset {
			logged = doubt
			if doubt == nil {
				s.log.Info("the time is known again")
			} else {
				s.log.Error("the time is in doubt; refusing queries and samples; see VouchTimeUnknown in the runbook", "why", doubt)
			}
		}
	}
}

// saveClock is apart from steerClock, which must not wait for a disk.
func (s *server) saveClock(ctx context.Context) {
	for wait := time.Second; ctx.Err() == nil; wait = saveClockEvery {
		pause.For(ctx, wait)
		if err := writeJSON(s.cfg.clockFile(), s.clock.Save(clock.ReadUptime())); err != nil {
			s.log.Warn("cannot save the clock; check that the disk is sound and has room", "err", err)
		}
	}
}

func (r reading) clock(c *clock.Clock) {
	r.gauge("vouch_clock_skew_seconds", "How far this server's wall clock is ahead of the cluster's time.", c.Skew().Seconds())
	r.gauge("vouch_clock_in_doubt", "1 while this server does not know the time, and so refuses queries and samples.", bit(c.Doubt() != nil))
	r.gauge("vouch_clocks_wrong", "Servers and hosts whose clocks have been found wrong within the last minute.", float64(len(c.Faults())))
}
