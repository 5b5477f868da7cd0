package shardlog

import (
	"context"
	"sync"
	"time"

	"vouch/internal/log/placement"
)

// SetSlow tells the cluster in what this member is slow, and reports whether it now counts so. See placement.Map.SetSlow.
func (l *Log) SetSlow(ctx context.Context, part string, away []string) (slow bool, _ error) {
	next, err := l.change(ctx, func(next *placement.Map) error {
		next.SetSlow(l.cfg.Name, part, away)
		return nil
	})
	return next.IsSlow(l.cfg.Name), err
}

// WriteTime is how long the last write took with its sync, or the one under way has taken if that is longer.
func (l *Log) WriteTime() time.Duration { return l.writeTimer.read() }

// A stopwatch times something that is done over and over.
type stopwatch struct {
	mu    sync.Mutex // Guards the rest.
	began time.Time  // Zero in between.
	last  time.Duration
}

func (s *stopwatch) start() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.began = time.Now()
}

func (s *stopwatch) stop() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.last = time.Since(s.began)
	s.began = time.Time{}
}

func (s *stopwatch) read() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.began.IsZero() {
		return s.last
	}
	return max(s.last, time.Since(s.began))
}
