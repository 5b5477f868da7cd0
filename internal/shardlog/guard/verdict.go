package guard

import "slices"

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
	Name    string            `json:"name"`
	Members []string          `json:"members"`
	Disk    condition         `json:"disk"`
	Holed   bool              `json:"holed"`   // A stream lacks entries; the Raft logs are whole.
	Running bool              `json:"running"` // Its NATS server is up.
	Formed  bool              `json:"formed"`  // The cluster has, at some time, been ready for appends.
	Seen    map[string]uint64 `json:"seen"`    // The highest count known of each member.
}

// view is one member's own report, and those of the peers that answered just now.
// Its methods are the guard's decisions.
type view struct {
	self  report
	peers []report
}

func (v view) majority() int { return len(v.self.Members)/2 + 1 }

func (v view) complete() bool { return len(v.peers) == len(v.self.Members)-1 }

func (v view) countPeers(f func(report) bool) (n int) {
	for _, p := range v.peers {
		if f(p) {
			n++
		}
	}
	return n
}

func isRunning(r report) bool  { return r.Running }
func isSound(r report) bool    { return r.Disk == sound }
func isWhole(r report) bool    { return isSound(r) || isDoubtful(r) }
func isDoubtful(r report) bool { return r.Disk == copied || r.Disk == cut }

// barrierPossible says whether the peers could commit without this member.
func (v view) barrierPossible() bool { return v.countPeers(isRunning) >= v.majority() }

// mayJoin says whether the member may start with its disk as it is, although no
// barrier has passed. Until it is tired of waiting, it insists on hearing from all.
func (v view) mayJoin(tired bool) bool {
	switch {
	case v.complete() && !v.self.Formed:
		return true // First boot: nothing was ever acknowledged.
	case v.complete() && len(v.peers) == 1 && isWhole(v.peers[0]):
		return true // Of two members, each holds all that was acknowledged.
	case v.self.Disk == sound:
		// A peer that lost its own disk is no witness: it has forgotten our counts.
		return v.complete() || tired && 1+v.countPeers(isWhole) >= v.majority()
	case isDoubtful(v.self):
		// Too few are beyond doubt for a barrier ever to pass, as when the cluster was moved.
		return v.complete() && v.countPeers(isWhole) == len(v.peers) && v.countPeers(isSound) < v.majority()
	default:
		return false
	}
}

// hasWholePeer says whether some running peer has no hole.
func (v view) hasWholePeer() bool {
	return slices.ContainsFunc(v.peers, func(p report) bool { return p.Running && !p.Holed })
}

// mayRebuild says whether a running member with a hole may leave to rebuild: all
// others must be up, and members with holes go one at a time, by name.
func (v view) mayRebuild() bool {
	goesFirst := func(p report) bool { return p.Holed && p.Name < v.self.Name }
	return v.complete() && v.countPeers(isRunning) == len(v.peers) && v.barrierPossible() &&
		v.hasWholePeer() && v.countPeers(goesFirst) == 0
}
