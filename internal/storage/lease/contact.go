package lease

import (
	"cmp"
	"slices"
	"time"

	"vouch/internal/wire/codec"
)

// A lease is long, so that it outlasts an election or a shard that is behind. That alone would keep revisions waiting
// for the whole Term when its holder dies. So a lease also needs unbroken contact with one other node, which is kept
// up by heartbeats that do not go through the log. Once all the others have lost contact with a node, it has no lease.
//
// A machine can be paused in such a way that all its clocks stand still. Nothing on it shows that its lease has run out. So each
// query waits for echoes of a heartbeat that was sent after it began, and the lease is timed by the clocks of a majority.
// That is one round trip to the quicker half of the peers, with no disk and no log, and all waiting queries share it.

const (
	// HeartbeatEvery is how often each node sends one to all.
	HeartbeatEvery = 200 * time.Millisecond
	// Silence is how long a node must go unheard for contact to be broken.
	Silence = 1500 * time.Millisecond
	// silenceMargin is how much sooner that node takes it to be broken, in case its clock runs slow.
	silenceMargin = 60 * time.Millisecond
)

// Contacts is what one process knows from heartbeats. The times that it is given must never go back.
type Contacts struct {
	name    string
	started time.Duration
	offset  time.Duration // is added to the times that it sends, so that it takes no earlier process's echo for its own
	peers   map[string]*contact
	lapsed  time.Duration // see Lapsed
}

type contact struct {
	last    Heartbeat     // of those that were not bare
	sent    time.Duration // as in the last of all,
	heard   time.Duration // and when that came
	session time.Duration // ours, for the peer
	clients []string      // those for which it has last asked, as a hub

	theirs time.Duration // the peer's session for us,
	since  time.Duration // when we first saw that,
	echoed time.Duration // and when we sent what last echoes; negative if it echoes nothing

	// leads has the least by which the peer's heartbeats were dated ahead of our clock, since leadsFrom and in the period before.
	leads     [2]time.Duration
	leadsFrom time.Duration
	pace      pace
}

// noteLead keeps that of every heartbeat that may have been the last before a tick that is still good.
func (p *contact) noteLead(lead, now time.Duration) {
	if now > p.leadsFrom+Term+Silence {
		p.leads = [2]time.Duration{lead, p.leads[0]}
		p.leadsFrom = now
	}
	p.leads[0] = min(p.leads[0], lead)
}

// NewContacts is given a random offset, which must leave room to add any time.
func NewContacts(name string, now, offset time.Duration) *Contacts {
	return &Contacts{name: name, started: now, offset: offset, peers: map[string]*contact{}}
}

// Heartbeat returns the one to send to a peer now.
func (c *Contacts) Heartbeat(to string, members []string, now time.Duration) Heartbeat {
	h := Heartbeat{From: c.name, Sent: c.offset + now, Young: now < c.started+Silence}
	echo := func(name string) {
		if p := c.peers[name]; p.inContact(now) {
			h.Hears = h.Hears.with(name, Echo{p.sent, p.session})
		}
	}
	echo(to)
	if p := c.peers[to]; p != nil {
		for _, client := range p.clients {
			echo(client)
		}
	}
	for name, p := range c.peers {
		if !p.inContact(now) {
			h.Lost = codec.AppendField(h.Lost, name)
		}
	}
	for _, name := range members {
		if !c.HasHeard(name) {
			h.Lost = codec.AppendField(h.Lost, name)
		}
	}
	return h
}

// Hear takes another node's heartbeat. It returns when this node sent what that echoes, or a negative time.
func (c *Contacts) Hear(h Heartbeat, now time.Duration) (echoed time.Duration) {
	clients := c.hearRelayed(h.Relayed, now)
	echoed = c.hear(h, now)
	if h.Asks {
		c.peers[h.From].clients = clients
	}
	return echoed
}

func (c *Contacts) hear(h Heartbeat, now time.Duration) (echoed time.Duration) {
	p := c.peers[h.From]
	if p == nil {
		p = &contact{heard: now - Silence}
		c.peers[h.From] = p
	}
	if now >= p.heard+Silence {
		p.session = c.offset + now
	}
	p.pace.hear(h.Sent, now)
	p.last = h
	p.sent, p.heard = h.Sent, now
	p.echoed = -1
	if echo, ok := h.Hears.of(c.name); ok && c.offset <= echo.Sent && echo.Sent <= c.offset+now {
		if echo.Session != p.theirs {
			p.theirs = echo.Session
			p.since = now
			p.leads = [2]time.Duration{h.Sent - now, h.Sent - now}
			p.leadsFrom = now
		}
		p.noteLead(h.Sent-now, now)
		p.echoed = echo.Sent - c.offset
	}
	return p.echoed
}

// A Span is a time in which some peer has not broken its contact with this node, and will not.
type Span struct {
	Peer         string
	Since, Until time.Duration
	Echoed       time.Duration // when this node sent the last heartbeat that the peer has echoed
	// Latest is the most that this node's clock would have shown at that echo, had it not stood still within the last Term.
	Latest time.Duration
}

// Spans are those of a node's peers.
type Spans struct {
	all []Span
	// others is how many peers make a majority with the node. Fewer may have been paused together with it.
	others int
}

// Spans returns those of the members, this node included. Every node that acknowledges must count these among the members.
func (c *Contacts) Spans(members []string) Spans {
	spans := Spans{all: make([]Span, 0, len(members)), others: len(members) / 2}
	next := slices.Index(members, c.name) + 1 // Each node begins with another, so that not all ask the same peers for echoes.
	for i := range members {
		name := members[(next+i)%len(members)]
		if p := c.peers[name]; p != nil && p.echoed >= 0 {
			spans.all = append(spans.all, Span{name, p.since, p.echoed + Silence - silenceMargin, p.echoed, p.last.Sent - min(p.leads[0], p.leads[1])})
		}
	}
	slices.SortStableFunc(spans.all, func(a, b Span) int { return cmp.Compare(b.Echoed, a.Echoed) })
	return spans
}

// echoedSince counts the peers that have echoed for a query that began at a time, which are the first, and those that it still needs.
func (s Spans) echoedSince(began time.Duration) (echoed, lacking int) {
	for echoed < len(s.all) && s.all[echoed].Echoed >= began {
		echoed++
	}
	return echoed, max(1, s.others) - echoed
}

// Echoed returns the time up to which queries have all the echoes that they need. It is negative if none has.
func (s Spans) Echoed() time.Duration {
	if needed := max(1, s.others); needed <= len(s.all) {
		return s.all[needed-1].Echoed
	}
	return -1
}

// Within returns a time from which on all readings of this node's clock were less than a term old, at most Term, when
// a query began. Contact has been unbroken since. Until enough peers have echoed, that is the query's own time, as for a barrier.
func (s Spans) Within(term, began time.Duration) time.Duration {
	echoed, lacking := s.echoedSince(began)
	if lacking > 0 {
		return began
	}
	bounds := make([]time.Duration, 0, 16)
	for _, span := range s.all[:echoed] {
		bounds = append(bounds, max(span.Since, span.Latest-term))
	}
	slices.Sort(bounds)
	return min(began, bounds[echoed+lacking-1])
}

// Awaited names the peers that are likeliest to echo for a query that began at a time. There are none once enough have, or if too few are in contact.
func (s Spans) Awaited(began, now time.Duration) (peers []string) {
	echoed, lacking := s.echoedSince(began)
	if lacking <= 0 {
		return nil
	}
	for _, span := range s.all[echoed:] {
		if now < span.Until && len(peers) <= lacking { // One of them may have just died.
			peers = append(peers, span.Peer)
		}
	}
	if len(peers) < lacking {
		return nil
	}
	return peers
}

// TickAfter is Within for format 4, whose servers echo only with their next heartbeat. It has to trust this node's clock.
func (s Spans) TickAfter(began time.Duration) time.Duration {
	since := began
	for _, span := range s.all {
		if began < span.Until {
			since = min(since, span.Since)
		}
	}
	return max(since, began-Term)
}

// Revoked calls f for each node that all the other members have lost contact with. No tick that it sent up to the
// time that is given to f can give it a lease any more: each of them has said so since, and will begin a new session.
func (c *Contacts) Revoked(members []string, now time.Duration, f func(name string, through time.Duration)) {
	if now < c.started+Silence || c.hearsAll(members, now) {
		return
	}
	// One that has been removed may not know it, and so may keep up a contact that another still counts on.
	candidates, members := slices.Clone(members), slices.Clone(members)
	for name, p := range c.peers {
		candidates = append(candidates, name)
		if now < p.heard+Term+Margin {
			members = append(members, name)
		}
	}
	slices.Sort(candidates)
	for _, name := range slices.Compact(candidates) {
		if name == c.name || c.peers[name].inContact(now) {
			continue
		}
		through := now
		for _, member := range members {
			if member != name && member != c.name {
				through = min(through, c.peers[member].lostContact(name))
			}
		}
		if through >= 0 {
			f(name, through)
		}
	}
}

// hearsAll reports whether this node is in contact with all the members, and with all who have been.
func (c *Contacts) hearsAll(members []string, now time.Duration) bool {
	for _, p := range c.peers {
		if !p.inContact(now) {
			return false
		}
	}
	return !slices.ContainsFunc(members, func(name string) bool { return name != c.name && c.peers[name] == nil })
}

func (p *contact) inContact(now time.Duration) bool { return p != nil && now < p.heard+Silence }

// lostContact returns a time after which the peer has said that it does not hear a node, or a negative one.
func (p *contact) lostContact(name string) time.Duration {
	if p == nil || p.last.Young || !p.last.Lost.has(name) {
		return -1
	}
	return p.echoed
}
