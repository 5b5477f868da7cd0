// Package consensustest runs the members of a log in one goroutine, on a simulated network and simulated disks.
// All chance comes from one source, so that a seed replays a run.
package consensustest

import (
	"log/slog"
	"math/rand/v2"
	"slices"

	"vouch/internal/log/consensus"
	"vouch/internal/log/placement"
)

// A World gives a cluster its time, in milliseconds, and its chance.
type World struct {
	Now    func() int64
	After  func(ms int64, f func())
	Rand   *rand.Rand
	Fail   func(format string, args ...any)
	Logger *slog.Logger
}

// A Cluster is members and the network between them.
type Cluster struct {
	World
	Members []*Member
	// Loss is the share of messages that are dropped, and Delay the most that one takes. They overtake each other.
	Loss  float64
	Delay int64
	// Blocked, if set, says whether messages from one member to another are dropped.
	Blocked func(from, to *Member) bool
	// Advanced, if set, is told when a member's readers of a stream should look again.
	Advanced func(m *Member, stream int)
}

// New returns founders that are yet to be started, of which the last has an order. The placement's own stream comes after those given.
func New(w World, founders, streams []string) *Cluster {
	c := &Cluster{World: w, Delay: 3}
	var members []placement.Member
	for _, name := range founders {
		members = append(members, placement.Member{Name: name, Addr: name})
	}
	own := []string{consensus.PlacementStream}
	for _, name := range founders {
		c.Add(name, placement.First(members, slices.Concat(streams, own), own))
	}
	c.Members[len(founders)-1].Ordered = true
	return c
}

// Add returns a member that is yet to be started.
func (c *Cluster) Add(name string, first placement.Map) *Member {
	m := &Member{cluster: c, SyncTime: 3, Config: consensus.Config{Name: name, Placement: first}}
	c.Members = append(c.Members, m)
	return m
}

// A Member is one machine.
type Member struct {
	Config   consensus.Config // For its next start.
	Node     *consensus.Node  // nil while it is down. Give it inputs through Do.
	Disk     Disk
	Reads    int   // Of its disk, so far.
	SyncTime int64 // The most that a write takes.
	// Ordered says that an operator is asking it for a cluster. As with `vouch init`, that ends once all in touch have saved one.
	Ordered bool

	cluster    *Cluster
	remembered uint64 // The last synced write, until the machine loses power.
	frozen     bool
	missed     []func() // While it is frozen.
	writing    *consensus.Write
	results    map[uint64]func(consensus.Result)
}

// Start starts the member's process, unless it is running.
func (m *Member) Start() {
	if m.Node != nil {
		return
	}
	c := m.cluster
	cfg := m.Config
	cfg.Started, cfg.Rand, cfg.Logger = c.Now(), c.Rand.Uint64, c.Logger.With("member", cfg.Name)
	cfg.Read = func(at consensus.Location) ([]byte, error) {
		m.Reads++
		return m.Disk.read(at)
	}
	saved := m.Disk.replay()
	saved.Remembered = m.remembered
	node, err := consensus.New(cfg, saved)
	if err != nil {
		c.Fail("%s cannot start: %v", cfg.Name, err)
		return
	}
	m.Node = node
	m.results = map[uint64]func(consensus.Result){}
	var tick func(*consensus.Node)
	tick = func(n *consensus.Node) {
		m.Ordered = m.Ordered && (!n.Joined() || n.LacksHistory() != "")
		n.SetFounding(consensus.Founding{Ordered: m.Ordered, Caller: m.caller()})
		n.Tick(c.Now())
		if m.writing == nil && c.Rand.IntN(40) == 0 {
			n.Compact(m.Disk.Segments())
		}
		m.later(consensus.TickEvery.Milliseconds(), tick)
	}
	m.later(c.Rand.Int64N(consensus.TickEvery.Milliseconds()), tick)
	for _, other := range c.Members {
		if other != m {
			other.later(c.Delay, (*consensus.Node).Greet)
		}
	}
}

// caller names a running member that this one does not know, and whose calls reach it.
func (m *Member) caller() string {
	c := m.cluster
	for _, other := range c.Members {
		if other.Running() && !m.Node.Placement().Knows(other.Config.Name) && (c.Blocked == nil || !c.Blocked(other, m)) {
			return other.Config.Name
		}
	}
	return ""
}

// Stop ends the process, and its peers' connections. A write that is under way may reach the disk, in whole or in part.
func (m *Member) Stop() {
	if m.Node == nil {
		return
	}
	m.halt()
	for _, other := range m.cluster.Members {
		other.later(m.cluster.Delay, func(n *consensus.Node) { n.Unreachable(m.Config.Name) })
	}
}

// CutPower is Stop without a word to the peers, and the machine forgets all that is not on its disk.
func (m *Member) CutPower() {
	m.halt()
	m.remembered = 0
}

func (m *Member) halt() {
	if m.writing != nil {
		m.Disk.tear(m.writing, m.cluster.Rand)
	}
	m.Node = nil
	m.writing = nil
	m.frozen = false
	m.missed = nil
}

// Freeze holds back all that happens to the process, until Thaw.
func (m *Member) Freeze() { m.frozen = m.Node != nil }

// Thaw lets it all happen.
func (m *Member) Thaw() {
	missed := m.missed
	m.frozen = false
	m.missed = nil
	for _, f := range missed {
		f()
	}
}

// Running reports whether the process is neither down nor frozen.
func (m *Member) Running() bool { return m.Node != nil && !m.frozen }

// later gives the present process an input, if it lives that long.
func (m *Member) later(ms int64, input func(*consensus.Node)) {
	node := m.Node
	if node == nil {
		return
	}
	m.cluster.After(ms, func() {
		if m.Node == node {
			m.Do(input)
		}
	})
}

// Do gives the node an input, and carries out its effects.
func (m *Member) Do(input func(*consensus.Node)) {
	n := m.Node
	c := m.cluster
	if m.frozen {
		m.missed = append(m.missed, func() { m.later(0, input) })
		return
	}
	input(n)
	for i := range n.Out.Messages {
		c.send(m, &n.Out.Messages[i])
	}
	for _, result := range n.Out.Results {
		done := m.results[result.ID]
		delete(m.results, result.ID)
		c.After(0, func() { done(result) })
	}
	for _, stream := range n.Out.Advanced {
		if c.Advanced != nil {
			c.Advanced(m, stream)
		}
	}
	n.Out.Reset()
	if w := n.NextWrite(); w != nil {
		m.writing = w
		m.later(1+c.Rand.Int64N(m.SyncTime), func(n *consensus.Node) {
			m.writing = nil
			if w.Verified {
				m.remembered = w.Count
			}
			n.Written(m.Disk.write(w))
		})
	}
}

func (c *Cluster) send(from *Member, message *consensus.Message) {
	frame := message.AppendTo(nil)
	for _, to := range c.Members {
		isForAnother := message.To != "" && message.To != to.Config.Name
		if to == from || isForAnother || c.Blocked != nil && c.Blocked(from, to) || c.Loss > 0 && c.Rand.Float64() < c.Loss {
			continue
		}
		to.later(1+c.Rand.Int64N(c.Delay), func(n *consensus.Node) {
			var m consensus.Message
			if err := m.Decode(frame); err != nil {
				c.Fail("%s cannot decode a message: %v", to.Config.Name, err)
			}
			n.Receive(from.Config.Name, &m)
		})
	}
}

// Propose calls done if the running member gets a result within a time.
func (m *Member) Propose(stream int, p consensus.Proposal, within int64, done func(consensus.Result)) {
	m.Do(func(n *consensus.Node) {
		id := n.Propose(stream, p)
		m.results[id] = done
		m.later(within, func(n *consensus.Node) {
			n.Cancel(id)
			delete(m.results, id)
		})
	})
}

// Read returns the data of the entries that the running member's own replica has from a position on.
func (m *Member) Read(stream int, from uint64) (entries [][]byte, trimmed bool) {
	page := m.Node.Read(stream, from)
	for i, ref := range page.Refs {
		if ref.At != (consensus.Location{}) {
			record, _ := m.Disk.read(ref.At)
			var err error
			if ref.Data, err = ref.Payload(record); err != nil {
				m.Do(func(n *consensus.Node) { n.Damaged(stream, ref) })
				break
			}
		}
		if ref.Position != from+uint64(i) {
			m.cluster.Fail("%s gives position %d for %d", m.Config.Name, ref.Position, from+uint64(i))
		}
		entries = append(entries, ref.Data)
	}
	return entries, page.Trimmed
}

func (m *Member) String() string { return m.Config.Name }
