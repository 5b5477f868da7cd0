package spool

import (
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"
)

// A restore takes a cluster back to before some of its collectors' targets were removed, and those would then page as dead hosts.
// So the file "released" has the producers that this collector has signed off while nobody else had them, and when.

const (
	releasedName = "released"
	// maxReleased bounds them. The oldest go.
	maxReleased = 2048
)

func (s *Spool) readReleased() {
	content, _ := os.ReadFile(filepath.Join(s.dir, releasedName)) // It is missing until the first release.
	if json.Unmarshal(content, &s.released) != nil || s.released == nil {
		s.released = map[string]int64{}
	}
}

// Release notes that the queue's producer has been signed off at a time, and has no other sender.
func (q *Queue) Release(now int64) {
	s := q.spool
	s.mu.Lock()
	defer s.mu.Unlock()
	s.released[q.producer] = now
	if len(s.released) > maxReleased {
		oldest := slices.Min(slices.Collect(maps.Values(s.released)))
		maps.DeleteFunc(s.released, func(_ string, at int64) bool { return at == oldest })
	}
	s.saveReleased()
}

// Claim takes a Release back, as the collector has the producer again.
func (q *Queue) Claim() {
	s := q.spool
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, had := s.released[q.producer]; had {
		delete(s.released, q.producer)
		s.saveReleased()
	}
}

// ReleasedBefore lists the producers that were last released before a time.
func (s *Spool) ReleasedBefore(t int64) (producers []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for producer, at := range s.released {
		if at < t {
			producers = append(producers, producer)
		}
	}
	return producers
}

func (s *Spool) saveReleased() {
	content, _ := json.Marshal(s.released) // It cannot fail for a map of numbers.
	s.warn(os.WriteFile(filepath.Join(s.dir, releasedName), content, 0o600))
}
