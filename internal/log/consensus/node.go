package consensus

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"vouch/internal/log/placement"
)

// PlacementStream is the log's own. Each entry is a whole placement, and its position is the version.
const PlacementStream = "placement"

// ErrRemoved says that the cluster has removed this member.
var ErrRemoved = errors.New("this server was removed from the cluster; to bring the machine back, join it under a new name with an empty folder")

// ErrUnreadable marks a read for which the disk gave an error. Unlike a wrong checksum, that is no proof of damage.
var ErrUnreadable = errors.New("the disk gives an error")

// Config describes one run of one member.
type Config struct {
	Name string
	// Placement is the founders', or that which a member was given as it joined. It names the streams, which
	// go by their number in it. Once the member has a history, it follows the cluster's.
	Placement placement.Map
	// Bases, for a cluster that begins with a backup, is the position that each stream follows on from.
	Bases map[string]uint64
	// Final says that the backup's cluster has taken no samples since.
	Final bool
	// Cluster is the one that the backup was made of, if it says.
	Cluster string
	// RedialTime is how long a living cluster's call may take to get through to a member that has just started.
	RedialTime time.Duration
	// Consent lets a recovery give up, without an operator's command, what this member has lost.
	Consent bool
	// TrustVolume is the operator's word that the volume is never rolled back. See replica.verify.
	TrustVolume bool
	// Checkpointed names the streams whose readers save what they build. The node waits to hear of that: see SetCheckpoint.
	Checkpointed []string
	// Trusting takes every disk for sound. It is the control of tests, and loses data.
	Trusting bool

	Started int64 // Unix ms. See Tick.
	Rand    func() uint64
	Read    func(Location) ([]byte, error) // Reads a record that was written. See ErrUnreadable.
	Logger  *slog.Logger
}

// A Message goes from one member to another. It may be lost, delayed or overtaken.
type Message struct {
	To string // Empty for all who listen.

	kind            messageKind
	history         uint64
	stream          int
	repeats, trails bool // They are not sent.

	// Each kind has one of these.
	raft          *pb.Message
	report        *report
	proposal      Proposal
	result        Result
	from, through uint64 // The indexes that are wanted.
	records       []Record
}

type messageKind uint8

const (
	raftMessage messageKind = iota + 1
	reportMessage
	proposalMessage
	resultMessage
	wantMessage
	repairMessage
)

// Bulky reports whether the message should give way to others. Such messages should keep their order among themselves.
func (m *Message) Bulky() bool {
	return m.kind == proposalMessage || m.kind == repairMessage || m.raft.GetType() == pb.MsgApp || m.raft.GetType() == pb.MsgSnap
}

// Routine reports whether the message may wait a few milliseconds for others.
func (m *Message) Routine() bool {
	return m.kind == reportMessage || m.raft.GetType() == pb.MsgHeartbeat || m.raft.GetType() == pb.MsgHeartbeatResp
}

// Repeats reports whether the message matters only if an earlier one was lost, so that it may wait for the next beat.
func (m *Message) Repeats() bool { return m.repeats }

// Trails reports whether a Bulky message only tells of a commit, and may wait for the entry that is expected next.
func (m *Message) Trails() bool { return m.trails }

// Effects are what a node wants done, but for writing: see NextWrite.
type Effects struct {
	Messages []Message
	Results  []Result
	Advanced []int // The streams whose readers should look again.
}

// Reset empties the effects once they are carried out, which must be before the next call to the node.
func (e *Effects) Reset() {
	clear(e.Messages)
	e.Messages = e.Messages[:0]
	e.Results = e.Results[:0]
	e.Advanced = e.Advanced[:0]
}

// A Node is one member's part in all the streams. It is not safe for concurrent use.
type Node struct {
	Out Effects

	cfg             Config
	streams         []string
	clusterMetadata clusterMetadata
	encoded         []byte            // The cluster metadata, as it is written and sent.
	members         map[uint64]string // By the upper half of their replicas' IDs.
	run             diskProgress
	err             error

	now       int64
	adoptions int
	ticks     int
	sinceBeat int // Ticks.
	beats     int
	joined    bool // It has heard what its peers know of its disk and its history, or has waited long enough.
	copied    bool // Its files are a copy, and still go by the original's name.
	caughtUp  bool // All its replicas have been whole since it started.
	peers     []*peer
	seen      []diskProgress // The last that was heard of each peer.
	replicas  []*replica     // By stream, nil where it has none.
	pending   []*pending

	checkpoints []Checkpoint // By stream.
	founding    Founding

	outsider      string // The last that has shown itself a rival.
	outsiderUntil int    // The tick at which that is no longer believed.

	reportDue, resendDue bool
	clusterMetadataDue   bool // Somebody may lack it.
	scratch              []byte
	disk
}

// New starts a member on what it has read from its disk.
func New(cfg Config, saved *Replay) (*Node, error) {
	n := &Node{cfg: cfg, now: cfg.Started, replicas: make([]*replica, len(cfg.Placement.Streams))}
	for _, s := range cfg.Placement.Streams {
		n.streams = append(n.streams, s.Name)
	}
	n.forgetCheckpoints()
	if err := n.load(saved); err != nil {
		return nil, err
	}
	n.review()
	n.settle()
	return n, nil
}

// Err says why the member cannot go on, if that is so.
func (n *Node) Err() error { return n.err }

// Joined reports whether the member has a history on its disk that no peer in reach has contradicted.
func (n *Node) Joined() bool { return n.joined && n.err == nil && n.maySpeak() }

// Placement returns the newest that this member has heard of. The caller must not change it.
func (n *Node) Placement() placement.Map { return n.clusterMetadata.Placement }

func (n *Node) owners(stream int) []string { return n.clusterMetadata.Placement.Streams[stream].Owners }
func (n *Node) memberOf(id ID) string      { return n.members[id>>32] }
func (n *Node) alone() bool                { return len(n.clusterMetadata.Placement.Members) == 1 }
func (n *Node) draw(below int) int         { return int(n.cfg.Rand() % uint64(below)) }
func (n *Node) newID() ID                  { return tagOf(n.cfg.Name)<<32 | n.cfg.Rand()>>32 }

func (n *Node) send(to string, m Message) {
	if to != "" && to != n.cfg.Name {
		m.To, m.history = to, n.clusterMetadata.id()
		n.Out.Messages = append(n.Out.Messages, m)
	}
}

func (n *Node) advance(stream int) {
	if !slices.Contains(n.Out.Advanced, stream) {
		n.Out.Advanced = append(n.Out.Advanced, stream)
	}
}

// running visits the replicas that take part in their groups.
func (n *Node) running(yield func(*replica) bool) {
	for _, r := range n.replicas {
		if r != nil && r.raft != nil && n.err == nil && !yield(r) {
			return
		}
	}
}

// Receive takes a peer's message.
func (n *Node) Receive(from string, m *Message) {
	defer n.settle()
	if m.kind == reportMessage {
		n.hear(from, m.report, m.history)
		return
	}
	// A peer is believed only after its report, which is what shows either of the two that its disk is old.
	if p := n.peer(from); p == nil || p.old || m.history != n.clusterMetadata.id() || m.stream >= len(n.replicas) || n.err != nil {
		return
	}
	switch r := n.replicas[m.stream]; {
	case m.kind == resultMessage:
		n.answer(n.cfg.Name, m.result)
	case r == nil || r.raft == nil:
	case m.kind == raftMessage:
		r.step(m.raft)
	case m.kind == proposalMessage:
		r.take(from, m.proposal)
	case m.kind == wantMessage:
		r.supply(from, m.from, m.through)
	case m.kind == repairMessage:
		r.repair(m.records)
	}
}

// Unreachable says that the connection to a peer broke or was refused. Most likely its process has ended,
// and there is no need to wait for its heartbeats. If it has not, the pre-vote fails and no harm is done.
func (n *Node) Unreachable(name string) {
	p := n.peerOrNew(name)
	p.silence = reportLife
	p.Boot = 0
	for r := range n.running {
		if r.leader != r.ID && belongsTo(r.leader, name) {
			r.forgetLeader()
		}
	}
	n.settle()
}

// Greet has a whole report sent, for a peer that has just begun to listen.
func (n *Node) Greet() {
	n.reportDue = true
	n.clusterMetadataDue = true
	n.settle()
}

const (
	// At each beat the node reports to all its peers, and now and then with the cluster metadata.
	beatTicks     = 4
	metadataBeats = 10
	reviewTicks   = 10

	// BeatEvery is how often an idle node speaks.
	BeatEvery = beatTicks * TickEvery
)

// KeepBeat makes the next tick a beat, so that the node's routine messages can travel with the caller's own. It is optional.
func (n *Node) KeepBeat() { n.sinceBeat = beatTicks - 1 }

// Tick tells the node that TickEvery has passed. now, in Unix ms, sets no timer: it dates a recovery's losses for
// people, and helps to tell which of two unrelated histories is the later.
func (n *Node) Tick(now int64) {
	n.ticks++
	n.now = now
	n.sinceBeat = (n.sinceBeat + 1) % beatTicks
	for _, p := range n.peers {
		p.silence = min(p.silence+1, reportLife)
	}
	for _, p := range n.pending {
		p.retryIn--
	}
	n.tickDisk()
	n.settleHistory()
	if n.clusterMetadata.id() == 0 && n.ticks%complainTicks == 2*joinTicks {
		n.cfg.Logger.Warn("waiting for a cluster, and taking no samples or queries; a new one needs `vouch init`", "why", n.WaitsFor())
	}
	for r := range n.running {
		if r.unverified {
			r.verify()
		}
		if r.rebooted && r.mustReach != nil {
			r.seekWitness()
		}
		r.tick()
		if r.leading() {
			r.reconcile()
		}
	}
	if n.ticks%reviewTicks == 0 {
		n.review()
	}
	if n.sinceBeat == 0 {
		n.beats++
		n.reportDue = true
	}
	n.resendDue = true
	n.settle()
}

// settle ends every input, with the work that is worth doing only once for all that the input caused.
func (n *Node) settle() {
	for n.resendDue && n.err == nil {
		n.resend()
	}
	if n.reportDue && n.maySpeak() {
		n.report()
	}
}

// review does the chores that are not urgent.
func (n *Node) review() {
	n.settleHistory()
	if !n.joined || n.err != nil {
		return
	}
	n.place()
	for r := range n.running {
		r.assess()
		r.evict(min(r.aged, r.Applied))
		r.aged = r.Applied
		r.mend()
		if r.leading() {
			r.balance()
		} else if r.leader == 0 {
			r.learnCommit()
			r.resume()
			n.advance(r.stream)
		}
	}
	n.noteCaughtUp()
	n.recoverByConsent()
	n.repeatRecovery()
}

// place keeps a replica of each stream that this member owns, and drops the others once their groups can spare them.
func (n *Node) place() {
	for stream, r := range n.replicas {
		owned := slices.Contains(n.owners(stream), n.cfg.Name)
		generation := n.clusterMetadata.generation(n.streams[stream])
		if r != nil && (!owned || r.Generation != generation) && n.hasGoneOnWithout(r) {
			r = nil
			n.replicas[stream] = nil
			n.restate()
			n.advance(stream)
		}
		if r == nil && (owned || n.isMissedBy(stream)) {
			r = n.newReplica(stream, State{ID: n.newID(), Generation: generation})
			r.promise()
			n.reportDue = true
		}
		if r != nil && r.raft == nil && r.Generation == generation {
			r.start()
		}
	}
}

// isMissedBy reports whether a group has stopped that counts on a replica which was lost here as it moved away. A new one may resume.
func (n *Node) isMissedBy(stream int) bool {
	if n.Placement().Streams[stream].From != n.cfg.Name {
		return false
	}
	g := n.group(stream)
	return !g.led && !g.hasMajority() && slices.ContainsFunc(g.conf.allVoters(), func(id ID) bool { return belongsTo(id, n.cfg.Name) })
}

func (n *Node) hasGoneOnWithout(r *replica) bool {
	for _, theirs := range n.others(r.stream) {
		if theirs.Leading && (theirs.Generation > r.Generation || theirs.Conf.Index >= r.Conf.Index && !theirs.Conf.has(r.ID)) {
			return true
		}
	}
	return false
}

func (n *Node) newReplica(stream int, s State) *replica {
	r := &replica{node: n, stream: stream}
	r.State, r.read, r.evicted = s, n.readRecord, s.Applied
	n.replicas[stream] = r
	return r
}

func (n *Node) readRecord(at Location) (Record, error) {
	data, err := n.cfg.Read(at)
	if err != nil {
		if n.ticks >= n.complainAt {
			n.cfg.Logger.Error("an entry of the log is damaged; fetching it from a peer; check the disk", "err", err)
			n.complainAt = n.ticks + complainTicks
		}
		return Record{}, fmt.Errorf("cannot read the log: %w", err)
	}
	return decodeRecord(data)
}
