package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

// TickEvery is how often Tick should be called. All the node's timers count ticks, so that a process that was
// frozen does not take its own pause for the silence of its peers.
const TickEvery = 50 * time.Millisecond

const (
	heartbeatTicks = 3
	silenceTicks   = 16 // A follower that has heard nothing for this long gives its leader up.
	quorumTicks    = 20 // A leader that has heard from no majority for this long steps down.
	staggerTicks   = 2  // Between one owner's turn to stand and the next's.
	preVoteTicks   = 4  // The least between two pre-votes, which cost nothing.
	voteTicks      = 20 // The least that a real election gets, which has to wait for disks.
)

// An electionTimer takes the place of Raft's own, for two reasons. That draws from a source that cannot be
// seeded, and it cannot be told that the leader's process has ended, which a closed connection shows at once.
type electionTimer struct {
	forget int // Ticks until the leader is given up.
	stand  int // Ticks until the next campaign.
}

func (r *replica) heardLeader() { r.timer.forget = silenceTicks }

// hurry has the owners stand in their order, so that they seldom split the vote.
func (r *replica) hurry() {
	owners := r.node.owners(r.stream)
	ahead := owners
	if i := slices.Index(owners, r.node.cfg.Name); i >= 0 {
		ahead = owners[:i]
	}
	r.timer.stand = 1
	for _, name := range ahead {
		if !belongsTo(r.leader, name) {
			r.timer.stand += staggerTicks
		}
	}
}

func (r *replica) becomes(role raft.StateType) {
	if role == raft.StateCandidate || r.role == raft.StateLeader {
		r.voted()
	}
}

func (r *replica) voted() { r.timer.stand = voteTicks + r.node.draw(voteTicks) }

func (r *replica) forgetLeader() {
	r.hurry()
	_ = r.raft.ForgetLeader() // It cannot fail.
	r.drain()
}

func (r *replica) tick() {
	switch {
	case r.leading():
		r.raft.Tick()
	case r.leader != 0:
		r.timer.forget--
		if r.timer.forget <= 0 {
			r.forgetLeader()
		}
	case r.votes() && r.Floor == Point{} && !r.unverified:
		r.timer.stand--
		if r.timer.stand <= 0 {
			r.timer.stand = preVoteTicks + r.node.draw(preVoteTicks)
			_ = r.raft.Campaign() // It cannot fail.
		}
	}
	r.drain()
}

// learnCommit has a replica without a leader take a change of members from a peer that knows it to be committed.
// A leader that was swapped out may be the only one who does. It can then no longer stand, and its longer log
// keeps it from voting for those who think that they still need it.
func (r *replica) learnCommit() {
	for _, theirs := range r.node.others(r.stream) {
		// Of two logs that end in the same term, one begins with the other.
		if commit := min(theirs.Commit, r.Last.Index); theirs.Conf.Index > r.Conf.Index && theirs.Last.Term == r.Last.Term && commit > r.Commit {
			r.Commit = commit
			r.promise()
			r.start()
		}
	}
}
