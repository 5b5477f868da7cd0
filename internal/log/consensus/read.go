package consensus

import (
	"slices"

	"vouch/internal/log/placement"
)

// A read ends with the entry that takes it to one of these limits.
const (
	maxReadBytes   = 2 << 20
	maxReadEntries = 1024
)

// A Page is this member's answer to a read. If it is empty, the reader should wait until the stream has Advanced.
type Page struct {
	Refs    []Ref // Consecutive.
	Trimmed bool
	// Sources, if there are any, are the peers to ask instead, best first.
	Sources []string
	Distant bool // Waiting for this member's replica is of no use.
}

// Read returns the applied entries from a position on.
func (n *Node) Read(stream int, from uint64) (page Page) {
	r := n.replicas[stream]
	running := r != nil && r.raft != nil
	switch {
	case running && from <= r.Base.Position:
		return Page{Trimmed: true}
	case running && from <= r.position():
		page.Refs = r.refs(from)
		page.Distant = len(page.Refs) == 0
	case running && r.leader != 0:
	case running && slices.Contains(n.owners(stream), n.cfg.Name):
		page.Distant = n.Committed(stream) >= from
	default:
		page.Distant = true
	}
	if page.Distant {
		for name, theirs := range n.others(stream) {
			if theirs.Leading {
				page.Sources = slices.Insert(page.Sources, 0, name)
			} else {
				page.Sources = append(page.Sources, name)
			}
		}
	}
	return page
}

func (r *replica) refs(from uint64) (refs []Ref) {
	size := 0
	for index := r.indexOf(from); index <= r.Applied && size < maxReadBytes && len(refs) < maxReadEntries; index++ {
		s := r.slot(index)
		if s.id == 0 && !s.isDamaged() && s.position < from {
			continue
		}
		if s.isDamaged() || s.id == 0 || s.position != from {
			break
		}
		ref := Ref{Position: from, At: s.at, index: index}
		if s.entry != nil {
			ref.Data = s.entry.Data[headerSize:]
			ref.At = Location{}
		}
		refs = append(refs, ref)
		from++
		size = size + len(ref.Data) + int(ref.At.Size)
	}
	return refs
}

// Committed is the newest position of a stream that this member has heard of.
func (n *Node) Committed(stream int) (position uint64) {
	if r := n.replicas[stream]; r != nil && r.raft != nil {
		position = r.position()
	}
	for _, theirs := range n.others(stream) {
		position = max(position, theirs.Position)
	}
	return position
}

// First is the oldest position that a stream has not trimmed. It is 0 if no replica is in touch.
func (n *Node) First(stream int) (first uint64) {
	for _, r := range n.group(stream).replicas {
		if r.Last.Index > 0 {
			first = max(first, r.Base.Position+1)
		}
	}
	return first
}

// Votes reports whether each replica that this member owns or is handing over has its vote, but for those that are moving here.
func (n *Node) Votes() bool {
	for stream, r := range n.replicas {
		s := n.Placement().Streams[stream]
		if r != nil && r.raft != nil && r.isCounted() {
			continue
		}
		if slices.Contains(s.Owners, n.cfg.Name) && s.To != n.cfg.Name {
			return false
		}
		// A replica that is lost as it moves away is not refilled here, so the group lacks it until the destination votes.
		if s.From == n.cfg.Name && !slices.ContainsFunc(n.group(stream).conf.Voters, func(id ID) bool { return belongsTo(id, s.To) }) {
			return false
		}
	}
	return true
}

// isCounted reports whether the replica votes, and its group no longer needs the one that it replaces.
func (r *replica) isCounted() bool {
	replaces := func(id ID) bool { return id != r.ID && belongsTo(id, r.node.cfg.Name) }
	return r.votes() && r.Floor == Point{} && !r.unverified && !slices.ContainsFunc(r.Conf.Outgoing, replaces)
}

// Status is how one stream stands, as this member sees it.
type Status struct {
	Leader   string             // Empty if none is known.
	Majority bool               // Enough voters are in touch to elect a leader.
	Thin     bool               // It has so few voters that it takes no appends until another has joined them.
	Missing  []string           // The members that should have a replica, and are out of touch.
	Emptied  []string           // Those in touch whose disk was lost or is in doubt, and who have yet to get their vote back.
	Rebooted []string           // Those in touch who do not vote until all the Missing are back.
	Replicas map[string]Replica // By member, of those in touch.
}

// Status asks no other member.
func (n *Node) Status(stream int) Status {
	g := n.group(stream)
	s := Status{Leader: n.leadership(stream).member, Missing: g.silent, Replicas: g.replicas}
	s.Majority, s.Thin = g.hasMajority(), n.isThin(stream, g.conf)
	for _, name := range n.Placement().Streams[stream].Group() {
		replaced := func(id ID) bool { return belongsTo(id, name) && id != g.replicas[name].ID }
		if !slices.Contains(g.silent, name) && !g.conf.votes(g.replicas[name].ID) && (len(g.conf.Voters) == 0 || slices.ContainsFunc(g.conf.Voters, replaced)) {
			s.Emptied = append(s.Emptied, name)
		} else if g.waits(g.replicas[name]) {
			s.Rebooted = append(s.Rebooted, name)
		}
	}
	return s
}

// Bytes is the size of the entries that this member keeps of a stream.
func (n *Node) Bytes(stream int) (bytes uint64) {
	if r := n.replicas[stream]; r != nil {
		for _, s := range r.slots {
			bytes += uint64(s.at.Size)
		}
	}
	return bytes
}

// Health says who is in touch with this member, and whose replicas are whole.
func (n *Node) Health() placement.Health {
	h := placement.Health{Whole: map[string][]string{}, Voteless: map[string][]string{}}
	for _, m := range n.Placement().Members {
		if m.Name != n.cfg.Name && !n.inTouch(n.peer(m.Name)) {
			continue
		}
		h.Up = append(h.Up, m.Name)
		for stream, name := range n.streams {
			if r, _ := n.replicaOn(m.Name, stream); r.Whole {
				h.Whole[name] = append(h.Whole[name], m.Name)
			}
		}
	}
	for stream, name := range n.streams {
		if g := n.group(stream); g.led {
			h.Voteless[name] = slices.DeleteFunc(g.silent, g.countsOn)
		}
	}
	return h
}

// Isolated reports whether the member has no cluster yet, or can reach none of the peers that it knows of.
func (n *Node) Isolated() bool {
	return n.clusterMetadata.id() == 0 || n.ticks >= joinTicks && !slices.ContainsFunc(n.peers, (*peer).fresh)
}

// Counts reports whether any stream's group may still count on a member.
func (n *Node) Counts(member string) bool {
	for stream := range n.streams {
		g := n.group(stream)
		if !g.led || g.countsOn(member) {
			return true
		}
	}
	return false
}
