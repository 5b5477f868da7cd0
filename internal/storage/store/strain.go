package store

import (
	"sync"
	"sync/atomic"
	"time"
)

// A strain tells when applying the logs is short of cores. Summaries must then stand back: repairs take the cores
// that the backlog needs, and the longer a backlog lasts, the more often its steps are repaired.
//
// That applying never pauses is not enough, since a backlog goes as fast as it can even while most cores are idle.
// Nor is the process's share of its cores, since other processes may have the rest. So the time that
// applying takes is compared with the processor time that the whole process gets.
type strain struct {
	applying atomic.Int64 // the time that all followers have taken, since measured

	mu       sync.Mutex // guards the rest
	measured time.Duration
	usedThen time.Duration
	strained bool
}

// A processLoad is what a strain is measured against.
type processLoad struct {
	at        time.Duration
	used      time.Duration // processor time, so far
	busy      bool          // the process has no core to spare
	followers int
}

func (s *strain) noteApplying(began time.Duration) { s.applying.Add(int64(now() - began)) }

func (s *strain) isStrained(load processLoad) bool {
	const measureEvery, mostlyBusy, mostOfProcess = 2 * time.Second, 0.6, 0.8
	s.mu.Lock()
	defer s.mu.Unlock()
	elapsed := load.at - s.measured
	if elapsed < measureEvery {
		return s.strained
	}
	applying := float64(s.applying.Swap(0))
	neverPauses := applying > mostlyBusy*float64(elapsed)*float64(load.followers)
	waitsForCores := load.busy || applying > mostOfProcess*float64(load.used-s.usedThen)
	s.strained = neverPauses && waitsForCores
	s.measured = load.at
	s.usedThen = load.used
	return s.strained
}

func (s *summarizer) isStrained() bool {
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
	return s.store.strain.isStrained(load)
}

// standBack returns the pause that some work owes to the logs, after it has taken a time. It is nothing unless they are strained.
// Jobs then also keep to one core.
func (s *summarizer) standBack(took time.Duration) time.Duration {
	const longest = 15 * time.Second
	strained := s.isStrained()
	s.summaries.KeepToOneCore(strained)
	if !strained {
		return 0
	}
	return min(3*took, longest)
}
