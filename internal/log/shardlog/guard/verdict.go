package guard

import (
	"slices"

	"vouch/internal/log/shardlog/layout"
)

// condition is what is known about a member's disk.
type condition string

const (
	sound   condition = "sound"   // Nothing speaks against it.
	empty   condition = "empty"   // No log has been kept on it.
	copied  condition = "copied"  // Its files are not the ones the member wrote, so it may be old.
	cut     condition = "cut"     // A Raft log ends in mid-record, so it may lack its last second.
	old     condition = "old"     // A peer has seen this member at a later count.
	damaged condition = "damaged" // Its ledger or a Raft log is corrupt or cut short.
)

// report is what members tell each other.
type report struct {
	Name     string            `json:"name"`
	Members  []string          `json:"members"` // Those that vote.
	Layout   layout.Layout     `json:"layout"`
	Disk     condition         `json:"disk"`
	Holed    bool              `json:"holed"`    // A stream lacks entries; the Raft logs are whole.
	Running  bool              `json:"running"`  // Its NATS server is up.
	Founding string            `json:"founding"` // Names the run of the cluster that its disk began in, if that is known.
	Formed   bool              `json:"formed"`   // The cluster has, at some time, been ready for appends.
	Seen     map[string]uint64 `json:"seen"`     // The highest count known of each member.
}

// view is one member's own report, and those of the peers that answered just now.
// Its methods are the guard's decisions.
type view struct {
	self    report
	peers   []report   // Of those that vote.
	joining bool       // It has no vote itself.
	groups  [][]string // For each stream that it may have a copy of, all who may.
}

func newView(self report, heard []report) view {
	v := view{self: self, joining: !slices.Contains(self.Members, self.Name)}
	v.peers = slices.DeleteFunc(heard, func(p report) bool { return !slices.Contains(self.Members, p.Name) })
	for _, s := range self.Layout.Streams {
		if slices.Contains(s.Group(), self.Name) {
			v.groups = append(v.groups, s.Group())
		}
	}
	return v
}

// within narrows the view to the members of one Raft group.
func (v view) within(group []string) view {
	v.self.Members = group
	v.peers = slices.DeleteFunc(slices.Clone(v.peers), func(p report) bool { return !slices.Contains(group, p.Name) })
	return v
}

// anyGroup says whether f holds in a Raft group of this member's: the metadata's, which all are in, or a stream's.
func (v view) anyGroup(f func(view) bool) bool {
	return f(v) || slices.ContainsFunc(v.groups, func(group []string) bool { return f(v.within(group)) })
}

func (v view) ownVote() int {
	if v.joining {
		return 0
	}
	return 1
}

func (v view) others() int { return len(v.self.Members) - v.ownVote() }

func (v view) majority() int { return len(v.self.Members)/2 + 1 }

func (v view) complete() bool { return len(v.peers) == v.others() }

func (v view) countPeers(f func(report) bool) (n int) {
	for _, p := range v.peers {
		if f(p) {
			n++
		}
	}
	return n
}

func isRunning(r report) bool  { return r.Running }
func isIntact(r report) bool   { return r.Running && !r.Holed }
func isSound(r report) bool    { return r.Disk == sound }
func isWhole(r report) bool    { return isSound(r) || isDoubtful(r) }
func isDoubtful(r report) bool { return r.Disk == copied || r.Disk == cut }

// barrierPossible says whether the peers could commit without this member.
func (v view) barrierPossible() bool { return v.countPeers(isRunning) >= v.majority() }

// witnessed says whether a majority could have noticed an old disk. A peer that
// lost its own is no witness: it has forgotten our counts.
func (v view) witnessed() bool { return v.ownVote()+v.countPeers(isWhole) >= v.majority() }

// allInDoubt says whether too few are beyond doubt for a barrier ever to pass,
// although all are here and none is known to be bad, as when they were moved.
func (v view) allInDoubt() bool {
	return v.complete() && v.countPeers(isWhole) == len(v.peers) && v.countPeers(isSound) < v.majority()
}

// calm says whether every member runs, and none has a hole.
func (v view) calm() bool { return !v.self.Holed && v.countPeers(isIntact) == v.others() }

// mayJoin says whether the member may start with its disk as it is, although no
// barrier has passed. Until it is tired of waiting, it insists on hearing from all.
func (v view) mayJoin(tired bool) bool {
	switch {
	case v.complete() && !v.self.Formed:
		return true // First boot: nothing was ever acknowledged.
	case v.complete() && len(v.peers) == 1 && isWhole(v.peers[0]):
		return true // Of two members, each holds all that was acknowledged.
	case v.self.Disk == sound:
		return v.complete() || tired && v.witnessed()
	case isDoubtful(v.self):
		// It joins all its groups at once, so each must be able to spare it or be in doubt throughout.
		return (v.complete() || tired) && v.witnessed() && v.anyGroup(view.allInDoubt) &&
			!v.anyGroup(func(g view) bool { return !g.allInDoubt() && g.countPeers(isSound) < g.majority() })
	default:
		return false
	}
}

// hasWholePeer says whether, in each of its groups, some running peer has no hole.
func (v view) hasWholePeer() bool {
	return !v.anyGroup(func(g view) bool { return g.countPeers(isIntact) == 0 })
}

// mayRebuild says whether a running member with a hole may leave to rebuild: all
// others must be up, and members with holes go one at a time, by name.
func (v view) mayRebuild() bool {
	goesFirst := func(p report) bool { return p.Holed && p.Name < v.self.Name }
	return v.complete() && v.countPeers(isRunning) == len(v.peers) && v.barrierPossible() &&
		v.hasWholePeer() && v.countPeers(goesFirst) == 0
}
