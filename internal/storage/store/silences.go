package store

import (
	"slices"
	"sync"
	"sync/atomic"

	"vouch/internal/clock"
	"vouch/internal/wire/batch"
)

// maxSilences is ample, since collectors call within seconds of each. A restart leaves one for each writer.
const maxSilences = 64

// silences are the last times of which a replica has met no record. Unlike the roster's outages, they hold none at all.
type silences struct {
	started atomic.Int64 // when the replica was opened. A rollback leaves a silence across that, however short

	mu     sync.Mutex // guards the rest
	latest int64
	spans  []batch.Span
	runs   map[string]uint32 // of each writer's last record
}

// resume is for a replica that starts from a checkpoint, with the latest time and the silences in that.
func (s *silences) resume(latest int64, spans []batch.Span) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.latest, s.spans, s.runs = latest, slices.Clone(spans), nil
}

// all is for a checkpoint, since the collector that knows of a loss may call only after the next restart.
func (s *silences) all() []batch.Span {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.spans)
}

// latestRecord is the latest time of any. No silence of this log can ever have that inside.
func (s *silences) latestRecord() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.latest
}

// hearFrom takes the time of each record, or zero. A rollback restarts writers, so the silence before a run's first record
// is kept however short. A replica that returns after the others learns of it only so.
func (s *silences) hearFrom(writer string, run uint32, t int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.runs == nil {
		s.runs = map[string]uint32{}
	}
	restarted := t != 0 && s.runs[writer] != run
	if restarted {
		s.runs[writer] = run
	}
	if started := s.started.Load(); t > s.latest+clock.Tolerance.Milliseconds() || s.latest < started && started <= t || restarted && t > s.latest {
		s.spans = append(s.spans[max(0, len(s.spans)-maxSilences+1):], batch.Span{From: s.latest, To: t})
	}
	s.latest = max(s.latest, t)
	for i, span := range s.spans { // A record may have been slow to land, or the last one's clock ahead.
		if span.From < t && t < span.To {
			s.spans[i].To = t
		}
	}
}

// around returns the silence that a span lies inside, or zero. If the replica has yet to get that far, known is false.
func (s *silences) around(span batch.Span) (_ batch.Span, known bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, silence := range s.spans {
		if silence.From < span.From && span.From <= span.To && span.To < silence.To {
			// The silence may have been ended by a server whose clock is ahead, just before the record of this span.
			if s.latest <= span.To+clock.Tolerance.Milliseconds()/2 {
				return batch.Span{}, false
			}
			return silence, true
		}
	}
	return batch.Span{}, s.latest >= span.From
}
