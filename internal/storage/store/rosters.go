package store

import "vouch/internal/storage/roster"

// Rosters returns those of all shards, owned or mirrored, without confirming that they are current. One that this
// server does not have yet is nil.
func (s *Store) Rosters() []*roster.Roster {
	rosters := make([]*roster.Roster, len(s.handles))
	for i, t := range s.handles {
		t.mu.Lock()
		reader := t.reader
		t.mu.Unlock()
		if reader != nil {
			rosters[i] = reader.Roster()
		}
	}
	return rosters
}
