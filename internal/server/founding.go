package server

import "vouch/internal/server/api/dispatch"

// unwitnessed gives the time of the founding while nobody but the servers says that it was the first, and otherwise zero.
// A lone server founds itself on a folder that was emptied, and an operator may found again. A collector of the earlier cluster can tell.
func (s *server) unwitnessed(b *dispatch.Backend) func() int64 {
	return func() int64 {
		if s.witnessed.Load() || !b.Store.IsUnused() {
			return 0
		} else if founded, restored := b.Log.Founded(); !restored {
			return founded
		}
		return 0
	}
}
