package consensus

import (
	"cmp"
	"iter"
	"slices"
)

// reportLife is for how many ticks a peer's report is believed.
const reportLife = 30

// A report is all that a member says of itself, to all the others, several times a second.
type report struct {
	diskProgress
	BootCount       uint64 // Count, when the process started.
	Version         uint64 // Of its placement.
	Stalled         bool   // Its disk takes no writes.
	Consents        bool   // See Config.Consent.
	Orders          bool   // It has an order to found a cluster.
	Unwanted        bool   // See isUnwanted.
	Seen            []diskProgress
	Replicas        []Replica // By stream.
	ClusterMetadata []byte    // Only if somebody may lack it.
}

// A diskProgress is how far one process has written one member's disk.
type diskProgress struct {
	Member uint64 // The upper half of its IDs.
	Disk   uint64 // Random, and new whenever the disk is known to have lost something.
	Boot   uint64 // Random, and new with each process.
	Count  uint64 // The writes that are synced.
}

// A peer is another member, as it last reported.
type peer struct {
	name string
	report
	history         uint64
	clusterMetadata *clusterMetadata // Its own, if that differs from ours and has come.
	silence         int              // Ticks since, up to reportLife.
	old             bool             // It has started on a disk that lacks writes that we had heard of.
}

func (p *peer) fresh() bool { return p.silence < reportLife }

// peer returns nil for one that has not reported since it was last unreachable.
func (n *Node) peer(name string) *peer {
	for _, p := range n.peers {
		if p.name == name && p.Boot != 0 {
			return p
		}
	}
	return nil
}

func (n *Node) peerOrNew(name string) *peer {
	i := slices.IndexFunc(n.peers, func(p *peer) bool { return p.name == name })
	if i < 0 {
		i = len(n.peers)
		n.peers = append(n.peers, &peer{name: name})
	}
	return n.peers[i]
}

// inTouch reports whether a peer has lately reported from this history.
func (n *Node) inTouch(p *peer) bool {
	return p != nil && p.fresh() && !p.old && p.history == n.clusterMetadata.id() && len(p.Replicas) == len(n.replicas)
}

func (n *Node) report() {
	r := &report{diskProgress: n.run, BootCount: n.bootCount, Version: n.Placement().Version, Stalled: n.stalled(), Consents: n.cfg.Consent, Seen: slices.Clone(n.seen)}
	r.Count = n.synced
	r.Orders, r.Unwanted = n.orders(), n.isUnwanted()
	r.Replicas = make([]Replica, len(n.replicas))
	for stream := range n.replicas {
		r.Replicas[stream] = n.reported(n.cfg.Name, stream)
	}
	differs := func(p *peer) bool { return p.fresh() && (p.history != n.clusterMetadata.id() || p.Version < r.Version) }
	routinely := n.sinceBeat == 0 && n.beats%metadataBeats == 0
	if n.clusterMetadataDue || !n.joined || routinely || slices.ContainsFunc(n.peers, differs) {
		r.ClusterMetadata = n.encoded
	}
	n.reportDue = false
	n.clusterMetadataDue = false
	n.Out.Messages = append(n.Out.Messages, Message{kind: reportMessage, history: n.clusterMetadata.id(), report: r})
}

func (r *replica) describe() Replica {
	if r == nil {
		return Replica{}
	}
	d := Replica{State: r.State, Position: r.position(), Sure: r.position(), Leading: r.leading(), Whole: r.whole, Unverified: r.unverified}
	if from, _ := r.firstDamaged(); from != 0 {
		d.Sure = r.point(from - 1).Position
		d.Whole = false
		d.Damaged = r.lastDamaged()
		d.Stuck = r.stuck
	}
	return d
}

func (n *Node) hear(name string, r *report, history uint64) {
	p := n.peerOrNew(name)
	if history != p.history || r.Boot != p.Boot {
		p.clusterMetadata = nil
		n.reportDue = true
	}
	p.report, p.history, p.silence = *r, history, 0
	n.compareRuns(p)
	news := history != n.clusterMetadata.id() || history == 0 || r.Version > n.Placement().Version
	if news {
		theirs, err := decodeClusterMetadata(r.ClusterMetadata, name)
		n.err = cmp.Or(n.err, err)
		if theirs != nil && len(theirs.Placement.Streams) == len(n.streams) {
			p.clusterMetadata = theirs
		}
	}
	if p.clusterMetadata != nil && history != 0 && history == n.clusterMetadata.id() {
		n.adoptPlacement(p.clusterMetadata.Placement)
		p.clusterMetadata = nil
	}
	n.resendDue = true
}

// replicaOn returns a member's replica of a stream, if it has lately reported one of the group that now is.
func (n *Node) replicaOn(name string, stream int) (Replica, bool) {
	r := n.reported(name, stream)
	if r.ID == 0 || r.Generation != n.clusterMetadata.generation(n.streams[stream]) {
		return Replica{}, false
	}
	return r, true
}

// reported is zero for a member that is out of touch, and but for its Checkpoint for one that has no replica.
func (n *Node) reported(name string, stream int) Replica {
	if name == n.cfg.Name {
		own := n.replicas[stream].describe()
		own.Checkpoint = n.checkpoints[stream]
		return own
	}
	if p := n.peer(name); n.inTouch(p) {
		return p.Replicas[stream]
	}
	return Replica{}
}

// others visits the peers' replicas of a stream, as replicaOn gives them.
func (n *Node) others(stream int) iter.Seq2[string, *Replica] {
	return func(yield func(string, *Replica) bool) {
		generation := n.clusterMetadata.generation(n.streams[stream])
		for _, p := range n.peers {
			if !n.inTouch(p) {
				continue
			}
			if r := &p.Replicas[stream]; r.ID != 0 && r.Generation == generation && !yield(p.name, r) {
				return
			}
		}
	}
}

// assess decides whether the replica is whole.
func (r *replica) assess() {
	r.whole = r.votes() && len(r.Conf.Outgoing) == 0 && r.leader != 0 && r.due != 0 && r.Applied >= r.due && !r.node.stalled()
	r.due = r.Applied
	for _, theirs := range r.node.others(r.stream) {
		r.due = max(r.due, theirs.Applied)
	}
}
