package store

import (
	"sync"
	"sync/atomic"
	"time"
)

// A strain tells when summaries must stand back. Repairs take the cores that a backlog needs, and the longer
// the backlog lasts, the more often its steps are repaired.
//
// The process's share of its cores does not show that they are short, since other processes may have the rest. So the time that
// applying and summarizing take is compared with the processor time that the whole process gets.
type strain struct {
	applying atomic.Int64 // the time that all followers have taken, since measured

	mu          sync.Mutex    // guards the rest
	summarizing time.Duration // likewise
	measured    time.Duration
	usedThen    time.Duration
	lacksCores  bool
	neverPauses bool // applying
}

// A processLoad is what a strain is measured against.
type processLoad struct {
	at        time.Duration
	used      time.Duration // processor time, so far
	busy      bool          // the process has no core to spare
	followers int
}

func (s *strain) noteApplying(began time.Duration) { s.applying.Add(int64(now() - began)) }

// after reports whether some work on summaries, which has taken a time, must now stand back.
func (s *strain) after(took time.Duration, load processLoad) bool {
	// A query may have to wait for two rounds, and gives up after 2 s. So nobody gains if longer ones follow closely.
	const tooSlowForQueries = time.Second
	const measureEvery, mostlyBusy = 2 * time.Second, 0.6
	s.mu.Lock()
	defer s.mu.Unlock()
	s.summarizing += took
	if elapsed := load.at - s.measured; elapsed >= measureEvery {
		applying := time.Duration(s.applying.Swap(0))
		s.neverPauses = applying.Seconds() > mostlyBusy*elapsed.Seconds()*float64(load.followers)
		s.lacksCores = load.busy || applying+s.summarizing > load.used-s.usedThen
		s.summarizing = 0
		s.measured = load.at
		s.usedThen = load.used
	}
	return s.lacksCores && (s.neverPauses || took >= tooSlowForQueries)
}

func (s *summarizer) isStrained(took time.Duration) bool {
	cores := s.store.cfg.Spare
	if cores == nil {
		return false
	}
	load := processLoad{at: now(), used: cores.Used(), busy: cores.Busy()}
	for _, h := range s.store.handles {
		if h.replica.core.Load() != nil {
			load.followers++
		}
	}
	return s.store.strain.after(took, load)
}

// standBack returns the pause that some work owes to the logs, after it has taken a time. It is nothing unless they are strained.
// Jobs then also keep to one core, unless the server is waiting for them to be ready.
func (s *summarizer) standBack(took time.Duration) time.Duration {
	const longest = 15 * time.Second
	strained := s.isStrained(took)
	s.summaries.KeepToOneCore(strained && s.filled.Load())
	if !strained {
		return 0
	}
	return min(3*took, longest)
}
