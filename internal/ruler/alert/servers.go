package alert

import (
	"encoding/binary"
	"maps"
	"math"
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
	// undated is the end of lost time until a record has a time.
	undated = math.MaxInt64 - Silence
)

// A Server is what the stream shows of one.
type Server struct {
	First, Heard int64
	Able         bool
	Mute         string `json:",omitempty"` // see Record
	Notifies     bool   `json:",omitempty"`
	Gaps         []Span `json:",omitempty"` // when it was taken for dead
}

func (l *Ledger) hear(r *Record) {
	s, known := l.Servers[r.Server]
	if !known {
		maps.DeleteFunc(l.Servers, func(_ string, s Server) bool { return s.Heard < l.Now-forgetAfter })
	}
	s = s.heartbeat(l.Now, l.DownFrom(s), r.Able)
	s.Mute = r.Mute
	s.Notifies = r.Notifies
	if r.Leaving {
		s.Heard -= Silence + 1 // The others need not wait for it.
	}
	l.Servers[r.Server] = s
}

func (s Server) heartbeat(now, downFrom int64, able bool) Server {
	if s.First == 0 {
		s.First = now
	} else if now > downFrom {
		s.Gaps = append(slices.Clone(s.Gaps[max(0, len(s.Gaps)-maxGaps+1):]), Span{downFrom, now})
	}
	s.Heard = now
	s.Able = able
	return s
}

// Break comes before the first record after a restore or a recovery. The heartbeats since the last are lost with all else.
func (l *Ledger) Break() {
	l.Labellings = nil          // The cluster that made the backup may still be using them.
	if l.Members.Changed != 0 { // A ledger of format 4 has no members, and must not have this.
		l.Lost = Span{l.Now, undated}
		for _, name := range l.Members.Current() { // One that has never been heard is down, unlike one that only the restored cluster has.
			if _, heard := l.Servers[name]; !heard && l.Began != 0 {
				l.Servers[name] = Server{First: l.Began, Heard: l.Began}
			}
		}
	}
}

// DownFrom returns when a server is taken for dead unless it is heard again. Lost time does not count against one that was live before it.
func (l *Ledger) DownFrom(s Server) int64 {
	if s.Heard+Silence < l.Lost.From {
		return s.Heard + Silence
	}
	return max(s.Heard, l.Lost.To) + Silence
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
func Owner(home rule.ID, servers []string) (owner string) {
	var best uint64
	for _, name := range servers {
		if score := scoreOf(home, xxhash.Sum64String(name)); score >= best {
			owner = name
			best = score
		}
	}
	return owner
}

// Ranks returns a function that is 0 for the rules that one of some servers owns, 1 for those that it would own next, and so on.
func Ranks(name string, servers []string) func(home rule.ID) int {
	own := xxhash.Sum64String(name)
	var all []uint64
	for _, server := range servers {
		all = append(all, xxhash.Sum64String(server))
	}
	return func(home rule.ID) (rank int) {
		score := scoreOf(home, own)
		for _, other := range all {
			if scoreOf(home, other) > score {
				rank++
			}
		}
		return rank
	}
}

func scoreOf(home rule.ID, server uint64) uint64 {
	var both [8]byte
	binary.LittleEndian.PutUint64(both[:], uint64(home)^server)
	return xxhash.Sum64(both[:])
}
