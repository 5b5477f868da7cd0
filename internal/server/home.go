package server

import (
	"github.com/cespare/xxhash/v2"

	"vouch/internal/api"
)

// home picks an expression's server among the ready ones by rendezvous hashing, so that when one
// goes, only its own expressions move. It reports false if that is this server.
func (s *server) home(expr string) (home api.Peer, elsewhere bool) {
	if !s.cfg.HomeQueries {
		return home, false
	}
	seed := xxhash.Sum64String(expr)
	score := func(name string) uint64 {
		var h xxhash.Digest
		h.ResetWithSeed(seed)
		h.WriteString(name) // It cannot fail.
		return h.Sum64()
	}
	best := score(s.cfg.Name)
	for _, p := range s.members.others() {
		if seen, n := p.seen.Load(), score(p.Name); seen.state == api.Ready && n > best {
			home, elsewhere, best = api.Peer{URL: p.url, Alive: seen.alive}, true, n
		}
	}
	return home, elsewhere
}

func (s *server) foreign(expr string) bool {
	_, elsewhere := s.home(expr)
	return elsewhere
}
