package store

import "vouch/internal/roster/rosterview"

// Rosters returns those of all shards, owned or mirrored, without confirming that they are current. One that this
// server does not have yet is nil.
func (s *Store) Rosters() []*rosterview.View {
	rosters := make([]*rosterview.View, len(s.handles))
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

// EstimateDisk returns the size of one copy of all shards' raw samples, if the others are like those that this server has.
func (s *Store) EstimateDisk() int64 {
	var bytes, held int64
	for _, t := range s.handles {
		if db := t.replica.db.Load(); db != nil {
			bytes += db.Size()
			held++
		}
	}
	return bytes * int64(len(s.handles)) / max(1, held)
}
