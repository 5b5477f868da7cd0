package consensus

import "slices"

// Kind is what a proposal asks for.
type Kind uint8

// The kinds of proposal.
const (
	Append   Kind = iota + 1 // Data becomes the next entry, unless that is past a Position that is not zero.
	AppendAt                 // Likewise, but only if that is at Position.
	Trim                     // The entries before Position are dropped.
)

func (k Kind) takesPosition() bool { return k == Append || k == AppendAt }

// A Proposal is a request to a stream's leader, from any member.
type Proposal struct {
	Kind     Kind
	Position uint64
	Data     []byte
	ID       uint64 // Set by Propose.
	// Followed says that another is likely within milliseconds, and that nobody else waits for this one. It is not sent. See Message.Trails.
	Followed bool

	after uint64 // A position that was committed before it was first sent. A leader looks no further back for it.
}

// Outcome is what became of a proposal.
type Outcome uint8

// The outcomes.
const (
	Committed Outcome = iota
	Conflict          // It came too late for its Position.
	Unknown           // The entries among which it may be have been trimmed.
)

// A Result ends a proposal.
type Result struct {
	ID       uint64
	Outcome  Outcome
	Position uint64
}

const (
	// A proposal is sent again at once to a new leader, and to the same one after resendTicks, and one more for each resendBytes.
	resendTicks = 8
	resendBytes = 256 << 10
	// maxBacklog bounds the bytes that wait for the disk. Beyond it, entries are turned away and come again.
	maxBacklog = 128 << 20
)

// A pending proposal is one of this member's own.
type pending struct {
	Proposal
	stream  int
	sent    bool
	to      leadership
	retryIn int // Ticks until it is sent again.
}

// A leadership is one member's lead in one term.
type leadership struct {
	member string
	term   uint64
}

// A waiter is a proposal that a leader has in its log, and has yet to apply.
type waiter struct {
	member string
	index  uint64
	result Result
}

// Propose sends p to whoever leads the stream, until there is a Result with the ID that it returns, or
// that is cancelled. However often it is sent, it is in the log at most once. Data must not change meanwhile.
func (n *Node) Propose(stream int, p Proposal) uint64 {
	p.ID = n.cfg.Rand() | 1
	own := &pending{Proposal: p, stream: stream}
	n.pending = append(n.pending, own)
	n.dispatch(own)
	n.settle()
	return p.ID
}

// Cancel stops sending a proposal, which may be committed all the same.
func (n *Node) Cancel(id uint64) bool {
	before := len(n.pending)
	n.pending = slices.DeleteFunc(n.pending, func(p *pending) bool { return p.ID == id })
	return len(n.pending) < before
}

func (n *Node) dispatch(p *pending) {
	to := n.leadership(p.stream)
	if to.member == "" || to == p.to && p.retryIn > 0 {
		return
	}
	if !p.sent {
		p.sent, p.after = true, n.Committed(p.stream)
	}
	p.to, p.retryIn = to, resendTicks+len(p.Data)/resendBytes
	if to.member != n.cfg.Name {
		n.send(to.member, Message{kind: proposalMessage, stream: p.stream, proposal: p.Proposal})
	} else if !n.replicas[p.stream].take(to.member, p.Proposal) {
		p.retryIn = 1
	}
}

func (n *Node) resend() {
	n.resendDue = false
	for _, p := range slices.Clone(n.pending) {
		n.dispatch(p)
	}
}

// leadership goes by this member's replica, or else by what the others report.
func (n *Node) leadership(stream int) (l leadership) {
	if r := n.replicas[stream]; r != nil && r.raft != nil && r.leader != 0 {
		return leadership{n.memberOf(r.leader), r.State.Term}
	}
	for name, theirs := range n.others(stream) {
		if theirs.Leading && theirs.Term > l.term {
			l = leadership{name, theirs.Term}
		}
	}
	return l
}

// take has a leader put a proposal in its log, unless it is there already. A leader's log has all that can ever be
// committed before its own entries, so looking there is enough. It reports false if the proposal should come again.
func (r *replica) take(member string, p Proposal) bool {
	// The placement is excepted, or a lone survivor could not take in new members.
	thin := r.node.isThin(r.stream, r.Conf) && p.Kind == Append
	if !r.leading() || thin || r.node.backlog > maxBacklog {
		return false
	}
	h := header{p.Kind, p.ID, r.Last.Position + 1}
	index, sure := r.find(p)
	switch {
	case index != 0:
		h.position = r.slot(index).position
	case p.Kind == Trim:
		h.position = min(h.position, p.Position)
	case p.Kind == AppendAt && p.Position != h.position, p.Kind == Append && p.Position != 0 && p.Position < h.position:
		r.node.answer(member, Result{ID: p.ID, Outcome: Conflict})
		return true
	case !sure && r.Base.Position <= p.after: // It may be among damaged entries, which may yet be repaired.
		return false
	case !sure:
		r.node.answer(member, Result{ID: p.ID, Outcome: Unknown})
		return true
	}
	if index == 0 {
		r.node.scratch = append(h.appendTo(r.node.scratch[:0]), p.Data...) // Raft copies it.
		err := r.raft.Propose(r.node.scratch)
		if cap(r.node.scratch) > maxCached {
			r.node.scratch = nil
		}
		if err != nil {
			return false
		}
		index = r.Last.Index + 1
	}
	if p.Followed {
		r.followed = index
	}
	r.waiting = append(r.waiting, waiter{member, index, Result{ID: p.ID, Position: h.position}})
	r.drain()
	r.answerWaiters()
	return true
}

// isThin reports whether a group takes no appends. One that is just recovered has one voter,
// and one disk is no place for what is acknowledged.
func (n *Node) isThin(stream int, c Conf) bool { return 2*len(c.Voters) <= len(n.owners(stream)) }

// find returns the index of a proposal's entry. If it finds none, it says whether there can be none.
func (r *replica) find(p Proposal) (index uint64, sure bool) {
	most := r.Last.Position // The slot in hand has no later position.
	for i, s := range slices.Backward(r.slots) {
		if s.term != 0 {
			most = s.position
		}
		switch {
		case s.id == p.ID:
			return r.Base.Index + 1 + uint64(i), true
		case most <= p.after:
			return 0, true
		case s.id == 0 && s.isDamaged():
			return 0, false
		}
	}
	return 0, r.Base.Position <= p.after
}

func (r *replica) answerWaiters() {
	r.waiting = slices.DeleteFunc(r.waiting, func(w waiter) bool {
		if w.index <= r.Applied {
			r.node.answer(w.member, w.result)
		}
		return w.index <= r.Applied
	})
}

func (n *Node) answer(member string, result Result) {
	if member != n.cfg.Name {
		n.send(member, Message{kind: resultMessage, result: result})
	} else if n.Cancel(result.ID) {
		n.Out.Results = append(n.Out.Results, result)
	}
}
