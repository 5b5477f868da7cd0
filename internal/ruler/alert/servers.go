package alert

import (
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"vouch/internal/ruler/rule"
)

const (
	// Silence is how long after its last record a server loses its rules to the others.
	Silence = 3000
	maxGaps = 32
	// forgetAfter keeps servers that have been replaced from piling up.
	forgetAfter = 24 * 3600_000
)

// A Server is what the stream shows of one.
type Server struct {
	First, Heard int64
	Able         bool
	Mute         string `json:",omitempty"` // see Record
	Gaps         []Span `json:",omitempty"` // when it was taken for dead
}

func (l *Ledger) hear(r *Record) {
	s, known := l.Servers[r.Server]
	if !known {
		maps.DeleteFunc(l.Servers, func(_ string, s Server) bool { return s.Heard < l.Now-forgetAfter })
	}
	s = s.heartbeat(l.Now, r.Able)
	s.Mute = r.Mute
	if r.Leaving {
		s.Heard -= Silence + 1 // The others need not wait for it.
	}
	l.Servers[r.Server] = s
}

func (s Server) heartbeat(now int64, able bool) Server {
	if s.First == 0 {
		s.First = now
	} else if now > s.Heard+Silence {
		s.Gaps = append(slices.Clone(s.Gaps[max(0, len(s.Gaps)-maxGaps+1):]), Span{s.Heard + Silence, now})
	}
	s.Heard, s.Able = now, able
	return s
}

// Live returns the servers that have been heard of lately, and those of them that can evaluate
// rules, both sorted. The first live one is the notifying server, which sends the notifications.
func (l *Ledger) Live() (live, able []string) {
	for name, s := range l.Servers {
		if l.Now <= s.Heard+Silence {
			live = append(live, name)
			if s.Able {
				able = append(able, name)
			}
		}
	}
	slices.Sort(live)
	slices.Sort(able)
	return live, able
}

// Owner picks a rule's server by rendezvous hashing: when one goes, only its own rules move.
func Owner(id rule.ID, servers []string) (owner string) {
	var best uint64
	for _, name := range servers {
		var h xxhash.Digest
		h.ResetWithSeed(uint64(id))
		h.WriteString(name) // It cannot fail.
		if score := h.Sum64(); score >= best {
			owner, best = name, score
		}
	}
	return owner
}
