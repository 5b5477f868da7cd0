package consensus

import (
	"cmp"
	"hash/fnv"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// An ID names one replica to Raft. It is never used for another disk, nor for the same disk once that
// is in doubt. Its upper half says which member has the replica, and the lower half is random.
type ID = uint64

func tagOf(member string) uint64 {
	h := fnv.New32a()
	h.Write([]byte(member))
	return uint64(h.Sum32()>>1) | 1 // Raft reserves zero and the largest numbers.
}

func belongsTo(id ID, member string) bool { return id>>32 == tagOf(member) }

// Confusable reports whether replicas of two members could be taken for each other's.
func Confusable(a, b string) bool { return a != b && tagOf(a) == tagOf(b) }

// A Point is a place in a Raft log. Raft has entries of its own, so Position counts only those that were appended by users.
type Point struct{ Index, Term, Position uint64 }

// compare orders the ends of two logs as an election does.
func (p Point) compare(q Point) int {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

// A Conf is the members of a Raft group. Its slices are replaced, and never modified.
type Conf struct {
	Index    uint64 // Changes up to this entry are already in it.
	Voters   []ID
	Outgoing []ID // The voters of before, while one is being swapped for another.
	Learners []ID
}

func confOf(index uint64, s *pb.ConfState) Conf {
	return Conf{index, s.GetVoters(), s.GetVotersOutgoing(), s.GetLearners()}
}

func (c Conf) raft() *pb.ConfState {
	return &pb.ConfState{Voters: c.Voters, VotersOutgoing: c.Outgoing, Learners: c.Learners, AutoLeave: new(len(c.Outgoing) > 0)}
}

func (c Conf) votes(id ID) bool {
	return slices.Contains(c.Voters, id) || slices.Contains(c.Outgoing, id)
}
func (c Conf) has(id ID) bool { return c.votes(id) || slices.Contains(c.Learners, id) }

// allVoters lists each voter once, the outgoing included.
func (c Conf) allVoters() []ID {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(c.Voters, c.Outgoing))))
}

// hasQuorum reports whether the chosen voters can elect a leader.
func (c Conf) hasQuorum(chosen func(ID) bool) bool {
	majority := func(voters []ID) bool {
		return 2*len(slices.DeleteFunc(slices.Clone(voters), chosen)) < len(voters)
	}
	return majority(c.Voters) && (len(c.Outgoing) == 0 || majority(c.Outgoing))
}

// mayHaveCommitted reports whether the chosen replicas could have committed entries by themselves. The others need not
// have heard that a swap has ended or that a learner has got its vote, so the outgoing do not count and each learner does.
func (c Conf) mayHaveCommitted(chosen func(ID) bool) bool {
	with := func(learner ID) bool { return Conf{Voters: append(slices.Clip(c.Voters), learner)}.hasQuorum(chosen) }
	return Conf{Voters: c.Voters}.hasQuorum(chosen) || slices.ContainsFunc(c.Learners, with)
}

// State is what a replica keeps on disk beside its entries.
type State struct {
	ID         ID     // Zero if there is no replica.
	Former     ID     // What it voted as before its files were copied, until it votes again.
	Generation uint64 // The step of the history in which its group began.

	Term, Vote, Commit uint64 // Raft's.
	Applied            uint64
	Base               Point // The last entry that was trimmed.
	Last               Point
	Floor              Point // Until Last has reached this, it votes only for logs that have. See resume.
	Conf               Conf
	Appended           uint64 // When it last took an entry of a user's, in Unix ms. This is only for people to read.
}

func (s State) votes() bool { return s.Conf.votes(s.ID) }

// Replica is a member's replica of one stream, by its own word.
type Replica struct {
	State
	Position uint64 // The last that it has applied.
	Sure     uint64 // The last up to which it has applied all, and has lost none to damage.
	Leading  bool
	Whole    bool // It votes, follows a leader, and has all that was committed a moment ago.

	Unverified bool // Its machine has rebooted, and it has yet to hear from all the other owners and catch up.

	Damaged    uint64     // The last position that damage may have taken, if it has any.
	Stuck      bool       // It has damage that no peer in touch repairs, and no checkpoint covers.
	Checkpoint Checkpoint // The member's, even if it has no replica.
}
