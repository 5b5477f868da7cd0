package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// calmReviews is for how long the first owner must have been whole before it is made the leader again.
const calmReviews = 6

// reconcile has a leader take one step towards the group that should be: each owner's present replica, and no
// other. This is how a recovered group grows, how a replica moves, and how a lost or doubtful disk is replaced.
func (r *replica) reconcile() {
	if r.Applied < r.changing {
		return
	}
	if len(r.Conf.Outgoing) > 0 {
		if r.Applied == r.Last.Index { // Raft ends a swap by itself, unless it was handing over the lead just then.
			r.change()
		}
		return
	}
	for _, id := range r.Conf.Learners {
		if !r.wants(id) {
			r.change(single(pb.ConfChangeRemoveNode, id))
			return
		}
	}
	for _, name := range r.node.owners(r.stream) {
		switch theirs, ok := r.node.replicaOn(name, r.stream); {
		case !ok || r.Conf.votes(theirs.ID):
		case !r.Conf.has(theirs.ID):
			r.change(single(pb.ConfChangeAddLearnerNode, theirs.ID))
			return
		case r.keepsUp(theirs.ID) && r.promote(theirs.ID, name):
			return
		}
	}
}

// wants reports whether a replica is an owner's, as far as is known.
func (r *replica) wants(id ID) bool {
	name := r.node.memberOf(id)
	theirs, heard := r.node.replicaOn(name, r.stream)
	return slices.Contains(r.node.owners(r.stream), name) && (!heard || theirs.ID == id)
}

// promote gives a learner its vote, in place of a voter that is no longer wanted if the group is full.
func (r *replica) promote(learner ID, member string) bool {
	add := single(pb.ConfChangeAddNode, learner)
	unwanted := slices.DeleteFunc(slices.Clone(r.Conf.Voters), r.wants)
	i := slices.IndexFunc(unwanted, func(id ID) bool { return belongsTo(id, member) })
	if i < 0 && len(r.Conf.Voters) < len(r.node.owners(r.stream)) {
		r.change(add)
		return true
	}
	if len(unwanted) == 0 {
		return false
	}
	if i < 0 {
		i = max(0, slices.IndexFunc(unwanted, func(id ID) bool { return !r.keepsUp(id) }))
	}
	if unwanted[i] == r.ID && r.handOver(r.wants) {
		return true // Its successor carries on, and the group is spared an election.
	}
	r.change(add, single(pb.ConfChangeRemoveNode, unwanted[i]))
	return true
}

func single(kind pb.ConfChangeType, id ID) *pb.ConfChangeSingle {
	return &pb.ConfChangeSingle{Type: &kind, NodeId: &id}
}

func (r *replica) change(changes ...*pb.ConfChangeSingle) {
	_ = r.raft.ProposeConfChange(&pb.ConfChangeV2{Changes: changes}) // If it is dropped, it is proposed again.
	r.drain()
	r.changing = r.Last.Index
}

// keepsUp reports whether a replica is there, and has all but the last moment's entries.
func (r *replica) keepsUp(id ID) (so bool) {
	if theirs, ok := r.node.replicaOn(r.node.memberOf(id), r.stream); !ok || theirs.ID != id {
		return false
	}
	r.raft.WithProgress(func(other ID, _ raft.ProgressType, p tracker.Progress) {
		so = so || other == id && p.State == tracker.StateReplicate && p.Match >= max(r.due, r.Conf.Index)
	})
	return so
}

// handOver passes the lead to a chosen voter that is fit for it, and reports whether there is one.
func (r *replica) handOver(chosen func(ID) bool) bool {
	for _, id := range r.Conf.Voters {
		if id != r.ID && chosen(id) && r.keepsUp(id) && !r.node.peer(r.node.memberOf(id)).Stalled {
			r.raft.TransferLeader(id)
			r.drain()
			return true
		}
	}
	return false
}

// balance spreads the leaders over the first owners, and takes the lead from a disk that has stopped.
func (r *replica) balance() {
	if r.node.stalled() {
		r.handOver(func(ID) bool { return true })
		return
	}
	first := r.node.owners(r.stream)[0]
	r.calm++
	if theirs, _ := r.node.replicaOn(first, r.stream); !theirs.Whole || first == r.node.cfg.Name {
		r.calm = 0
	}
	hurried := r.calm > 0 && r.node.Placement().IsSlow(r.node.cfg.Name) // Its ticks may be slow too.
	if r.calm >= calmReviews || hurried {
		r.calm = 0
		r.handOver(func(id ID) bool { return belongsTo(id, first) })
	}
}
