package consensus

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"vouch/internal/wire/format"
)

// A replica is this member's part in the Raft group of one stream.
type replica struct {
	entries
	node   *Node
	stream int

	raft   *raft.RawNode // nil until the member has joined, and for a replica from before a recovery.
	role   raft.StateType
	leader ID
	timer  electionTimer
	acked  Point // The last index that it has acknowledged, and in which term.

	unverified bool   // Its disk may have been rolled back. See verify.
	mustReach  *Point // The end of the log that it needs before it is verified; nil until it has heard from all.
	woken      bool   // It is unverified only because of Wake.
	rebooted   bool   // It was unverified, and may yet turn out to have no witness.
	spared     bool   // It has given up its ID after a reboot, only so as not to wait for a silent member.
	// unwitnessed, if not zero, is an index after which entries may have been committed that nobody has now. See seekWitness.
	unwitnessed uint64

	needs        uint64     // The write that holds all that it has promised so far.
	needsToApply uint64     // The last that holds more than users' entries. See onlyAppends.
	held         []response // Oldest first.
	changed      bool       // Its State differs from the last that was written.

	waiting  []waiter // The proposals that it has taken as leader.
	followed uint64   // The index of the last of those that was Followed.
	changing uint64   // The index of the last change of members that it proposed.
	calm     int      // For how many reviews the first owner could have led instead.

	due     uint64 // The furthest index that any replica had applied at the last review.
	whole   bool
	aged    uint64 // Applied, at the last review.
	checked uint64 // The index up to which it has been scrubbed in this round.

	unrepaired int  // For how many reviews it has had damage, and no repair has come.
	stuck      bool // See Replica.
}

// A response is a message that Raft must not send, or hear from itself, before a write is synced.
type response struct {
	write   uint64
	message *pb.Message
}

// start gives the replica a Raft node that knows only what the State says.
func (r *replica) start() {
	node, err := raft.NewRawNode(&raft.Config{
		ID: r.ID, Storage: &r.entries, Applied: r.Applied, Logger: raftLogger{r.node.cfg.Logger},
		HeartbeatTick: heartbeatTicks, ElectionTick: quorumTicks, PreVote: true, CheckQuorum: true,
		AsyncStorageWrites: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: 512 << 10, MaxInflightMsgs: 256, MaxInflightBytes: 2 << 20, MaxCommittedSizePerReady: 1 << 30,
	})
	if err != nil {
		panic(err) // The settings are constant.
	}
	r.raft, r.role, r.leader, r.held, r.waiting, r.whole = node, raft.StateFollower, 0, nil, nil, false
	r.hurry()
}

// promise has the State written and synced before the replica next answers anybody.
func (r *replica) promise() { r.changed, r.needs = true, r.node.wantWrite() }

func (r *replica) leading() bool { return r.raft != nil && r.role == raft.StateLeader }

func (r *replica) position() uint64 { return r.point(r.Applied).Position }

// step takes a peer's message.
func (r *replica) step(m *pb.Message) {
	kind := m.GetType()
	switch {
	case m.GetTo() != r.ID, r.unverified && r.mustReach == nil:
		return
	case kind == pb.MsgHeartbeat && m.GetCommit() > r.Last.Index && m.GetTerm() >= r.State.Term:
		r.node.distrustDisk("a leader remembers entries that it no longer has")
		return
	case kind == pb.MsgApp && r.node.backlog > maxBacklog:
		return
	case (kind == pb.MsgVote || kind == pb.MsgPreVote) && !r.mayVoteFor(Point{Index: m.GetIndex(), Term: m.GetLogTerm()}):
		return
	case kind == pb.MsgTimeoutNow && (r.Floor != Point{} || r.unverified):
		return
	case kind == pb.MsgVoteResp && len(m.Context) > 0 && r.role == raft.StateCandidate:
		r.unwitnessed = r.Last.Index
	}
	// Raft probes a follower anew for each answer to a heartbeat. If each probe took a whole batch from the disk, those answers
	// could come faster than they are handled. They would then hold up the ack that ends the probing, and every other stream.
	r.probing = kind == pb.MsgHeartbeatResp
	_ = r.raft.Step(m) // It refuses only what comes from outside the group.
	r.probing = false
	r.drain()
	if m.GetFrom() == r.leader && (kind == pb.MsgApp || kind == pb.MsgHeartbeat || kind == pb.MsgSnap) {
		r.heardLeader()
	}
}

// drain carries out all that Raft wants done. It follows every call that may change Raft's state.
func (r *replica) drain() {
	for r.raft.HasReady() {
		ready := r.raft.Ready()
		if s := ready.SoftState; s != nil {
			r.follow(s.Lead, s.RaftState)
		}
		for _, m := range ready.Messages {
			switch m.GetType() {
			case pb.MsgStorageAppend:
				r.store(m)
			case pb.MsgStorageApply:
				for _, e := range m.Entries {
					if r.mayApply(e) {
						r.apply(e)
					}
				}
				r.deliver(m.Responses...)
			default:
				r.deliver(m)
			}
		}
	}
}

func (r *replica) follow(leader ID, role raft.StateType) {
	if role != r.role {
		r.waiting = nil
		r.changing = r.Last.Index + 1
		r.calm = 0
		r.node.reportDue = r.node.reportDue || role == raft.StateLeader // Members without a replica learn of it so.
		r.becomes(role)
		if role == raft.StateLeader && r.unwitnessed != 0 {
			r.markLoss()
		}
	}
	r.leader = leader
	r.role = role
	r.node.resendDue = true
	r.node.advance(r.stream)
}

// store takes what Raft wants on disk. A new commit index alone is not worth a sync, and goes with the next.
func (r *replica) store(m *pb.Message) {
	if !raft.IsEmptySnap(m.Snapshot) {
		r.install(m.Snapshot)
		r.promise()
		r.node.advance(r.stream)
	}
	for _, e := range m.Entries {
		r.put(e)
		if r.slot(r.Last.Index).id != 0 {
			r.Appended = uint64(r.node.now)
		}
		r.write(e)
	}
	if m.Term != nil {
		if m.GetTerm() != r.State.Term || m.GetVote() != r.Vote {
			r.promise()
			r.voted()
		}
		r.State.Term, r.Vote, r.Commit, r.changed = m.GetTerm(), m.GetVote(), m.GetCommit(), true
	}
	if r.Last.compare(r.Floor) >= 0 {
		r.Floor = Point{}
	}
	if !r.onlyAppends(m) {
		r.needsToApply = r.needs
	}
	for _, message := range m.Responses {
		write := r.needs
		if message.GetType() == pb.MsgStorageAppendResp { // It lets entries be applied once they are committed, and does not count towards that.
			write = r.needsToApply
		}
		if write <= r.node.synced {
			r.deliver(message)
		} else {
			r.held = append(r.held, response{write, message})
		}
	}
}

// onlyAppends reports whether a write changes nothing but what readers get. They need not wait for this member's disk
// if the other two have synced it, or one slow disk would slow every ack that goes through its server.
func (r *replica) onlyAppends(m *pb.Message) bool {
	if !r.votes() || !raft.IsEmptySnap(m.Snapshot) || r.node.streams[r.stream] == PlacementStream {
		return false
	}
	return !slices.ContainsFunc(m.Entries, func(e *pb.Entry) bool { return headerOf(e).kind != Append })
}

// write queues the entry of a slot for the disk.
func (r *replica) write(e *pb.Entry) {
	r.promise()
	r.node.queued = append(r.node.queued, queued{r, e, recordOf(r.stream, e, r.slot(e.GetIndex()).position)})
	r.node.backlog += len(e.Data)
}

// release lets go of the responses whose write is synced.
func (r *replica) release() {
	before := len(r.held)
	r.held = slices.DeleteFunc(r.held, func(h response) bool {
		if h.write <= r.node.synced {
			r.deliver(h.message)
		}
		return h.write <= r.node.synced
	})
	if len(r.held) < before {
		r.drain()
	}
}

func (r *replica) deliver(messages ...*pb.Message) {
	for _, m := range messages {
		if m.GetTo() == r.ID {
			_ = r.raft.Step(m) // It refuses its own vote or acknowledgement once it has left the group.
			continue
		}
		if m.GetType() == pb.MsgVoteResp && r.unwitnessed != 0 {
			m.Context = []byte{1} // Raft has no use for it here.
		}
		r.node.send(r.node.memberOf(m.GetTo()), Message{kind: raftMessage, stream: r.stream, raft: m, repeats: r.acksAgain(m), trails: r.onlyCommitsFollowed(m)})
		if m.GetType() == pb.MsgSnap { // If it is lost, the next append finds that out.
			r.raft.ReportSnapshot(m.GetTo(), raft.SnapshotFinish)
		}
	}
}

func (r *replica) onlyCommitsFollowed(m *pb.Message) bool {
	return m.GetType() == pb.MsgApp && len(m.Entries) == 0 && r.followed != 0 && m.GetCommit() == r.followed
}

// acksAgain reports whether m acknowledges what the last one did. Raft answers so whenever the leader tells it of a commit.
func (r *replica) acksAgain(m *pb.Message) bool {
	if m.GetType() != pb.MsgAppResp || m.GetReject() {
		return false
	}
	last := r.acked
	r.acked = Point{Index: m.GetIndex(), Term: m.GetTerm()}
	return r.acked == last
}

// mayApply takes up a placement, and stops the member at an entry that it does not know. Neither that
// entry nor a later one counts as applied, so the member meets it again at each start.
func (r *replica) mayApply(e *pb.Entry) bool {
	n := r.node
	if errors.Is(n.err, format.ErrNewer) {
		return false
	}
	var unknown error
	switch h := headerOf(e); {
	case h.kind > Trim:
		unknown = fmt.Errorf("it is of kind %d", h.kind)
	case h.kind.takesPosition() && n.streams[r.stream] == PlacementStream:
		unknown = n.adoptEncodedPlacement(e.Data[headerSize:])
	}
	if unknown != nil {
		n.err = fmt.Errorf("cannot apply entry %d of %s: %w", e.GetIndex(), n.streams[r.stream], format.Unknown(unknown))
	}
	return unknown == nil
}

func (r *replica) apply(e *pb.Entry) {
	r.Applied = e.GetIndex()
	r.changed = true
	r.cached += len(e.Data)
	if r.unwitnessed != 0 && r.Applied > r.unwitnessed && len(e.Data) > 0 { // It is the mark, or its leader had no need of one.
		r.unwitnessed = 0
		r.rebooted = false
	}
	switch h := headerOf(e); {
	case e.GetType() == pb.EntryConfChangeV2 && r.Applied > r.Conf.Index:
		r.changeMembers(e)
	case h.kind == Trim:
		base := min(r.indexOf(h.position)-1, r.Applied)
		for base > r.Base.Index && r.slot(base).term == 0 {
			base--
		}
		r.trim(r.point(base))
		r.node.reportDue = true
	}
	for r.cached > maxCached && r.evicted < r.Applied {
		r.evict(r.evicted + 1)
	}
	r.answerWaiters()
	r.node.advance(r.stream)
}

func (r *replica) changeMembers(e *pb.Entry) {
	var change pb.ConfChangeV2
	if err := proto.Unmarshal(e.Data, &change); err != nil {
		panic(err) // The leader has read the same bytes.
	}
	r.Conf = confOf(e.GetIndex(), r.raft.ApplyConfChange(&change))
	if r.votes() {
		r.Former = 0
	}
	r.promise()
	r.node.reportDue = true
}

// raftLogger drops what Raft says of its routine work.
type raftLogger struct{ log *slog.Logger }

func (raftLogger) Debug(...any)            {}
func (raftLogger) Debugf(string, ...any)   {}
func (raftLogger) Info(...any)             {}
func (raftLogger) Infof(string, ...any)    {}
func (raftLogger) Warning(...any)          {}
func (raftLogger) Warningf(string, ...any) {}

func (l raftLogger) Error(v ...any) {
	l.log.Error("Raft reports a problem; if `vouch status` is not settled and this recurs, report it as a bug", "text", fmt.Sprint(v...))
}
func (l raftLogger) Errorf(f string, v ...any) { l.Error(fmt.Sprintf(f, v...)) }
func (raftLogger) Fatal(v ...any)              { panic(fmt.Sprint(v...)) }
func (raftLogger) Fatalf(f string, v ...any)   { panic(fmt.Sprintf(f, v...)) }
func (raftLogger) Panic(v ...any)              { panic(fmt.Sprint(v...)) }
func (raftLogger) Panicf(f string, v ...any)   { panic(fmt.Sprintf(f, v...)) }
