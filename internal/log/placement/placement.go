package placement

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

const (
	// Replicas is how many members own a stream, if there are that many.
	Replicas = 3
	// MaxMembers bounds a cluster, in which every member talks to every other.
	MaxMembers = 48
)

// ErrRefused marks a change that asking again will not bring about.
var ErrRefused = errors.New("cannot change the members")

// Member is one server of the cluster.
type Member struct {
	Name    string `json:"name"`              // Its identity in Raft: it must never change.
	Addr    string `json:"addr"`              // The host:port at which the others reach its log.
	Zone    string `json:"zone,omitempty"`    // Members of one zone may all fail at once.
	Joining bool   `json:"joining,omitempty"` // It has no vote yet, and is given nothing.
	Leaving bool   `json:"leaving,omitempty"` // Its replicas move off, and then it is removed.
	Late    bool   `json:"late,omitempty"`    // It is no founder.
	Slow    string `json:"slow,omitempty"`    // In what. It leads nothing meanwhile.
	Dead    bool   `json:"dead,omitempty"`    // It has been away for so long that its replicas move off. It may come back.
}

// Stream is where one stream belongs.
type Stream struct {
	Name   string   `json:"name"`
	Owners []string `json:"owners"`          // During a move, its destination. The first should lead.
	Light  bool     `json:"light,omitempty"` // It is too small to count in the balance.
	// During a move, To is the owner that takes over the replica of From.
	From string `json:"from,omitempty"`
	To   string `json:"to,omitempty"`
}

// Map is one version of the cluster. Those who share one must Clone it to change it.
type Map struct {
	Version   uint64   `json:"version"` // 0 is the founders'.
	Members   []Member `json:"members"` // By name.
	Streams   []Stream `json:"streams"`
	Removed   []string `json:"removed,omitempty"`   // Names that can never be used again.
	Handovers int      `json:"handovers,omitempty"` // How often a member has become slow, or well again.
	// RemovedFounders are those of them who were there from the start. See Contacts.
	RemovedFounders []Member `json:"removed_founders,omitempty"`
}

// First is the placement that founders begin with, before they know each other's zones: see Zoned.
func First(members []Member, streams, light []string) Map {
	l := Map{Members: slices.SortedFunc(slices.Values(members), byName)}
	for _, name := range streams {
		l.Streams = append(l.Streams, Stream{Name: name, Light: slices.Contains(light, name)})
	}
	l.deal(l.Members)
	return l
}

// deal gives the streams out three members at a time, round and round. So a number of members that three divides falls into disjoint triples.
func (l *Map) deal(members []Member) {
	n := len(members)
	replicas := min(Replicas, len(members))
	for i := range l.Streams {
		turn := 0
		if n%replicas == 0 {
			turn = i * replicas / n // The same members meet again, so they take turns to come first.
		}
		owners := make([]string, replicas)
		for k := range owners {
			owners[k] = members[(i*replicas+(k+turn)%replicas)%n].Name
		}
		l.Streams[i].Owners = owners
	}
}

func byName(a, b Member) int { return strings.Compare(a.Name, b.Name) }

// Turnover grows whenever a member has joined, begins to leave, or becomes slow or well, and not as replicas move.
func (l Map) Turnover() int {
	n := 2*len(l.Removed) + l.Handovers
	for _, m := range l.Members {
		if m.Leaving {
			n += 2
		} else if !m.Joining {
			n++
		}
	}
	return n
}

// Clone returns a copy that shares nothing.
func (l Map) Clone() Map {
	l.Members, l.Streams, l.Removed = slices.Clone(l.Members), slices.Clone(l.Streams), slices.Clone(l.Removed)
	l.RemovedFounders = slices.Clone(l.RemovedFounders)
	for i := range l.Streams {
		l.Streams[i].Owners = slices.Clone(l.Streams[i].Owners)
	}
	return l
}

// Member returns the member of that name, or nil.
func (l Map) Member(name string) *Member {
	if i := slices.IndexFunc(l.Members, func(m Member) bool { return m.Name == name }); i >= 0 {
		return &l.Members[i]
	}
	return nil
}

// Stream returns the stream of that name, or nil.
func (l Map) Stream(name string) *Stream {
	if i := slices.IndexFunc(l.Streams, func(s Stream) bool { return s.Name == name }); i >= 0 {
		return &l.Streams[i]
	}
	return nil
}

// Names lists the members.
func (l Map) Names() (names []string) {
	for _, m := range l.Members {
		names = append(names, m.Name)
	}
	return names
}

// Voters lists the members that have finished joining.
func (l Map) Voters() []string {
	return slices.DeleteFunc(l.Names(), func(name string) bool { return l.Member(name).Joining })
}

// Contacts lists those to call: the members, and the founders once none of them is a member. If their folders are emptied,
// nothing else would keep them from founding a second cluster. Until then, the one that is left contradicts the others.
func (l Map) Contacts() []Member {
	if slices.ContainsFunc(l.Members, func(m Member) bool { return !m.Late }) {
		return l.Members
	}
	return slices.Concat(l.RemovedFounders, l.Members)
}

// Knows says whether a name is, or ever was, a member's.
func (l Map) Knows(name string) bool { return l.Member(name) != nil || l.HasRemoved(name) }

// HasRemoved says whether a name was a member's, and no longer is.
func (l Map) HasRemoved(name string) bool { return slices.Contains(l.Removed, name) }

// Uses says whether a member may have a replica of any stream.
func (l Map) Uses(name string) bool {
	return slices.ContainsFunc(l.Streams, func(s Stream) bool { return slices.Contains(s.Group(), name) })
}

// Moving says whether a replica is on its way.
func (s Stream) Moving() bool { return s.To != "" }

func (s *Stream) endMove() { s.From, s.To = "", "" }

// Group lists the members that may have a replica: the owners, and the one that a replica is leaving.
func (s Stream) Group() []string {
	if s.Moving() {
		return append(slices.Clip(s.Owners), s.From)
	}
	return s.Owners
}

// Join adds a member. It does nothing for one that is there already.
func (l *Map) Join(name, addr, zone string) error {
	switch known := l.Member(name); {
	case known != nil && known.Addr == addr:
		return nil
	case known != nil:
		return refuse("%s is a member at another address; give the new server a name of its own", name)
	case l.HasRemoved(name):
		return refuse("%s was removed, and a name serves only once; give the server a new name and an empty folder", name)
	case len(l.Members) < Replicas:
		return refuse("a cluster that began with fewer than %d servers cannot grow", Replicas)
	case len(l.Members) >= MaxMembers && !slices.ContainsFunc(l.Members, isLeaving):
		return refuse("a cluster has at most %d servers; drain or remove one first", MaxMembers)
	case zone == "" && len(l.Zones()) > 1: // It could be given a second replica in its zone.
		return refuse("the servers are in the zones %s; give the new one its --zone too", strings.Join(l.Zones(), ", "))
	}
	for _, m := range l.Members {
		if m.Addr == addr {
			return refuse("%s has that address; start the server under that name, even with an empty folder, or give it another address", m.Name)
		}
	}
	l.Members = append(l.Members, Member{Name: name, Addr: addr, Zone: zone, Joining: true, Late: true})
	slices.SortFunc(l.Members, byName)
	return nil
}

// Leave starts to move a member's replicas off. It does nothing for one that has left already.
func (l *Map) Leave(name string) error {
	m := l.Member(name)
	if m == nil && l.HasRemoved(name) {
		return nil
	}
	if m == nil {
		return refuse("there is no server %q; there are %s", name, strings.Join(l.Names(), ", "))
	}
	others := slices.DeleteFunc(slices.Clone(l.Members), func(o Member) bool { return o.Name == name || o.Leaving })
	if len(others) < Replicas && !m.Leaving { // One that has no replica yet may be where a leaving member's must go.
		return refuse("without %s, %d servers would be left for %d replicas; join another first", name, len(others), Replicas)
	}
	m.Leaving = true
	return nil
}

// Remove forgets a member, which must no longer be in use.
func (l *Map) Remove(name string) {
	if m := l.Member(name); m != nil {
		if !m.Late {
			l.RemovedFounders = append(slices.Clip(l.RemovedFounders), Member{Name: name, Addr: m.Addr})
		}
		l.Members = slices.DeleteFunc(l.Members, func(m Member) bool { return m.Name == name })
		l.Removed = append(l.Removed, name)
	}
}

// isEmptying says whether its replicas should all move off.
func (m Member) isEmptying() bool { return m.Leaving || m.Dead }

func isLeaving(m Member) bool { return m.Leaving }

func refuse(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrRefused, fmt.Sprintf(format, args...))
}
