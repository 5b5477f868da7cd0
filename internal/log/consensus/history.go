package consensus

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"vouch/internal/log/placement"
	"vouch/internal/wire/format"
)

// A History is one unbroken line of the logs' contents. Positions of two histories cannot be compared.
type History struct {
	Cluster string `json:"cluster"` // Random, and kept through restores.
	ID      string `json:"id"`      // New at the founding, at a restore and at each recovery.
}

func (h History) String() string { return h.Cluster + "/" + h.ID }

// A clusterMetadata says which cluster a member belongs to, and in which history. Members pass theirs on.
type clusterMetadata struct {
	Member    string
	Cluster   string            `json:",omitempty"`
	Born      int64             `json:",omitempty"` // Unix ms.
	Bases     map[string]uint64 `json:",omitempty"`
	Final     bool              `json:",omitempty"` // As in the Config of the first founder, so that all go by one word.
	Steps     []step            // The founding, and then each recovery. None until the member has a history.
	Placement placement.Map
	// Left has the rival histories that this member has left unused, each with the one that it came from.
	Left map[uint64]uint64 `json:",omitempty"`
}

// A step begins a history. The streams that it does not fork carry on as they were.
type step struct {
	ID    uint64
	Forks map[string]fork `json:",omitempty"`

	// Founders is for the first step. Clusters from before format 7 began with one voter, and have none.
	Founders []founder `json:",omitempty"`

	// These are for repeatRecovery, and no part of the history's name.
	At      int64    `json:",omitempty"` // Unix ms.
	Without []string `json:",omitempty"` // The members that were not waited for.
	// Absent are the members that were out of touch, whose addresses a placement forgets once they are removed. It is no part of the name either.
	Absent []placement.Member `json:",omitempty"`
}

// A fork starts a stream's group anew, from one replica.
type fork struct {
	Member string
	Boot   uint64 // Only this process may do it, so that a copy of its disk cannot do it again.
	Sure   uint64 // Up to this position, the new history is the old.
	Last   uint64 // Up to this one, it is so as far as Member ever knew.

	// Rebased says that the new log follows on from a checkpoint at Base, and has nothing before.
	Rebased bool   `json:",omitempty"`
	Base    uint64 `json:",omitempty"`
	// BlankUntil, if it is not zero, says that some entries after Sure were damaged and are now empty.
	// It is when Member took the last entry, in Unix ms.
	BlankUntil int64 `json:",omitempty"`
}

func (c *clusterMetadata) id() uint64 {
	if len(c.Steps) == 0 {
		return 0
	}
	return c.Steps[len(c.Steps)-1].ID
}

func (c *clusterMetadata) history(step int) History { return c.named(c.Steps[step].ID) }

func (c *clusterMetadata) named(id uint64) History {
	return History{c.Cluster, fmt.Sprintf("%016x", id)}
}

// shared counts the steps that two histories begin with alike.
func (c *clusterMetadata) shared(other *clusterMetadata) (steps int) {
	for steps < min(len(c.Steps), len(other.Steps)) && c.Steps[steps].ID == other.Steps[steps].ID {
		steps++
	}
	return steps
}

// rivals reports whether two histories come from different recoveries of the same one.
func (c *clusterMetadata) rivals(other *clusterMetadata) bool {
	shared := c.shared(other)
	return shared > 0 && shared < min(len(c.Steps), len(other.Steps))
}

// generation numbers the last step that began a stream's group, from 1.
func (c *clusterMetadata) generation(stream string) uint64 {
	for i := len(c.Steps); i > 1; i-- {
		if _, forked := c.Steps[i-1].Forks[stream]; forked {
			return uint64(i)
		}
	}
	return 1
}

func (c *clusterMetadata) descendsFrom(id uint64) bool {
	return id != c.id() && slices.ContainsFunc(c.Steps, func(s step) bool { return s.ID == id })
}

// History is zero until the member has one.
func (n *Node) History() History {
	if n.clusterMetadata.id() == 0 {
		return History{}
	}
	return n.clusterMetadata.history(len(n.clusterMetadata.Steps) - 1)
}

// Founded says when the cluster began, in Unix ms, and whether that was with a backup.
func (n *Node) Founded() (at int64, restored bool) {
	return n.clusterMetadata.Born, len(n.clusterMetadata.Bases) > 0
}

// Adoptions counts the times that the member has gone over to another history.
func (n *Node) Adoptions() int { return n.adoptions }

// Inherits reports whether what this member built from a stream of history h, up to a position, holds in the present one.
func (n *Node) Inherits(h History, stream string, position uint64) bool {
	for left, origin := range n.clusterMetadata.Left {
		if n.clusterMetadata.named(left) == h && left != n.clusterMetadata.id() {
			h = n.clusterMetadata.named(origin)
			break
		}
	}
	for i, s := range slices.Backward(n.clusterMetadata.Steps) {
		if n.clusterMetadata.history(i) == h {
			return true
		}
		if f, forked := s.Forks[stream]; forked && position > f.Sure && (f.Member != n.cfg.Name || position > f.Last || f.BlankUntil != 0) {
			return false
		}
	}
	return false
}

// MayPrecede reports whether this member's history may be an old one, from before h: it
// has never heard of h, and most members have yet to show that they are in the same as it is.
func (n *Node) MayPrecede(h History) bool {
	c := &n.clusterMetadata
	for left := range c.Left {
		if c.named(left) == h {
			return false
		}
	}
	known := slices.ContainsFunc(c.Steps, func(s step) bool { return c.named(s.ID) == h })
	return !known && (n.alone() || 2*len(n.Health().Up) <= len(c.Placement.Members))
}

// Rival names a peer or an outsider that is at work in another history of this cluster.
// Each side then lacks what the other acknowledges, and neither gives way.
func (n *Node) Rival() string {
	if n.ticks < n.outsiderUntil {
		return n.outsider
	}
	return n.rivalPeer()
}

// rivalPeer names a peer that leads a stream in another recovery of the same history, while this member's has taken entries too.
func (n *Node) rivalPeer() string {
	own := &n.clusterMetadata
	for _, p := range n.peers {
		theirs := p.clusterMetadata
		if p.fresh() && theirs != nil && own.rivals(theirs) && slices.ContainsFunc(p.Replicas, func(r Replica) bool { return r.Leading }) &&
			n.progressOf(own, theirs) == used && n.progressOf(theirs, own) == used {
			return p.name
		}
	}
	return ""
}

// Breaks returns the positions of a stream after which a restore or a recovery may have lost entries, oldest first.
func (n *Node) Breaks(stream string) (positions []uint64) {
	if base := n.clusterMetadata.Bases[stream]; base > 0 {
		positions = append(positions, base)
	}
	for _, s := range n.clusterMetadata.Steps {
		if f, forked := s.Forks[stream]; forked {
			positions = append(slices.DeleteFunc(positions, func(p uint64) bool { return p >= f.Last }), f.Last)
		}
	}
	return positions
}

// Base is the position of a stream in the backup that the cluster began with, or zero.
func (n *Node) Base(stream string) uint64 { return n.clusterMetadata.Bases[stream] }

// FollowsFinal reports whether a stream follows on from a final backup, and no recovery has gone back to that.
func (n *Node) FollowsFinal(stream string) bool {
	return n.clusterMetadata.Final && !slices.ContainsFunc(n.clusterMetadata.Steps, func(s step) bool {
		f, forked := s.Forks[stream]
		return forked && f.Last <= n.Base(stream)
	})
}

// Blanks returns the positions of a stream after which a recovery has emptied damaged entries. Whatever comes from there
// to the next break may lack something, as it may have built on them. Each has the time of the last such entry, in Unix ms.
func (n *Node) Blanks(stream string) map[uint64]int64 {
	blanks := map[uint64]int64{}
	for _, s := range n.clusterMetadata.Steps {
		f, forked := s.Forks[stream]
		maps.DeleteFunc(blanks, func(position uint64, _ int64) bool { return forked && position >= f.Last })
		if f.BlankUntil != 0 {
			blanks[f.Sure] = f.BlankUntil
		}
	}
	return blanks
}

const (
	// joinTicks is how long a starting member waits for peers that neither answer nor refuse.
	joinTicks = 20
	// foundTicks leaves members that the founders do not know of the time to call, should there be a cluster already.
	foundTicks = 10
	// complainTicks spaces the log lines of a member that is held back.
	complainTicks = 200
)

// settleHistory has the member follow a better history if a peer shows one, and join once it has heard enough.
func (n *Node) settleHistory() {
	unheard := slices.ContainsFunc(n.Placement().Members, func(m placement.Member) bool {
		return m.Name != n.cfg.Name && !slices.ContainsFunc(n.peers, func(p *peer) bool { return p.name == m.Name })
	})
	if n.err != nil || unheard && n.ticks < joinTicks {
		return
	}
	if better := n.betterClusterMetadata(); better != nil {
		n.adopt(*better)
	} else if n.mayFound() {
		n.found()
	}
	if n.err != nil {
		return
	}
	if n.clusterMetadata.id() == 0 {
		n.reportDue = true // The first founder goes by what the others last said.
		return
	}
	if n.Placement().HasRemoved(n.cfg.Name) {
		n.err = ErrRemoved
	} else if !n.joined {
		n.err = n.checkBases(&n.clusterMetadata)
		n.joined = true
		n.place()
	}
}

func (n *Node) checkBases(c *clusterMetadata) error {
	for _, stream := range slices.Sorted(maps.Keys(n.cfg.Bases)) {
		if want := n.cfg.Bases[stream]; c.Bases[stream] != want {
			return fmt.Errorf("this cluster did not begin with that backup (%s follows on from %d, not %d); "+
				"to restore it, stop all servers, empty their folders and give each of them --restore", stream, c.Bases[stream], want)
		}
	}
	return nil
}

// betterClusterMetadata returns the best that should replace this member's, or nil.
func (n *Node) betterClusterMetadata() (best *clusterMetadata) {
	for _, p := range n.peers {
		theirs := p.clusterMetadata
		if !p.fresh() || theirs == nil || theirs.id() == 0 || theirs.id() == n.clusterMetadata.id() || !theirs.Placement.Knows(n.cfg.Name) {
			continue
		}
		if n.clusterMetadata.id() != 0 && !theirs.descendsFrom(n.clusterMetadata.id()) && !n.yieldsTo(theirs) {
			continue
		}
		if best == nil || cmp.Or(cmp.Compare(theirs.Born, best.Born), len(theirs.Steps)-len(best.Steps)) > 0 {
			best = theirs
		}
	}
	return best
}

// yieldsTo reports whether this member should leave its history for one that is not descended from it.
//
// Of two rival recoveries, the one that has come further wins, however many members follow the other: they may all be empty.
// If both have taken entries, only an operator can say which to give up.
func (n *Node) yieldsTo(theirs *clusterMetadata) bool {
	own := &n.clusterMetadata
	if !own.rivals(theirs) {
		return n.isOutvoted(theirs)
	}
	ours := n.progressOf(own, theirs)
	their := n.progressOf(theirs, own)
	if ours == used && their == used && n.ticks%complainTicks == 2*joinTicks {
		n.cfg.Logger.Error("a peer belongs to another history, and is ignored; empty the folders of those on the wrong one", "peer", theirs.Member)
	}
	return ours != used && cmp.Or(cmp.Compare(their, ours), cmp.Compare(theirs.id(), own.id())) > 0
}

// How far a recovery has come.
const (
	announced = iota
	seeded    // A survivor has begun a new group.
	used      // Such a group has enough voters to take appends, or some group has entries that the rival has given up.
)

// progressOf says how far the members in a history have come since it parted from a rival.
func (n *Node) progressOf(history, rival *clusterMetadata) (progress int) {
	shared := history.shared(rival)
	if history.id() == n.clusterMetadata.id() && n.missesOwnSide(rival, shared) {
		return used
	}
	note := func(stream int, r Replica) {
		if r.Generation > uint64(shared) && len(r.Conf.Voters) > 0 {
			progress = max(progress, seeded)
			if !n.isThin(stream, r.Conf) {
				progress = used
			}
		}
		if name := n.streams[stream]; r.Generation == history.generation(name) && rival.givesUp(name, r, shared) {
			progress = used
		}
	}
	for stream, own := range n.replicas {
		if history.id() == n.clusterMetadata.id() {
			note(stream, own.describe())
		}
		for _, p := range n.peers {
			if p.fresh() && p.history == history.id() && stream < len(p.Replicas) {
				note(stream, p.Replicas[stream])
			}
		}
	}
	return progress
}

// missesOwnSide reports whether a member is out of touch whom a rival has done without, and this member's history has not.
// It may have all that this side has acknowledged, while this member has the side's only copy of another stream.
func (n *Node) missesOwnSide(rival *clusterMetadata, shared int) bool {
	doesWithout := func(c *clusterMetadata, name string) bool {
		return slices.ContainsFunc(c.Steps[shared:], func(s step) bool { return slices.Contains(s.Without, name) })
	}
	return slices.ContainsFunc(n.Placement().Members, func(m placement.Member) bool {
		p := n.peer(m.Name)
		isSilent := p == nil || !p.fresh()
		return m.Name != n.cfg.Name && isSilent && doesWithout(rival, m.Name) && !doesWithout(&n.clusterMetadata, m.Name)
	})
}

// givesUp reports whether the steps after the shared ones have forked a stream before the end of a rival's replica. In a partition,
// each side forks the streams whose majority is on the other, where they go on taking entries though no new group may ever have.
func (c *clusterMetadata) givesUp(stream string, r Replica, shared int) bool {
	return slices.ContainsFunc(c.Steps[shared:], func(s step) bool {
		f, forked := s.Forks[stream]
		// An old group may have committed other entries than those that the survivor was not sure of.
		return forked && (r.Last.Position > f.Last || r.Generation <= uint64(shared) && r.Position > f.Sure)
	})
}

// isOutvoted reports whether most of this member's peers have gone over to a later history that is not descended from
// its own, as after a restore. Neither sign would do alone: clocks can be wrong, and so can two disks.
func (n *Node) isOutvoted(theirs *clusterMetadata) bool {
	if n.clusterMetadata.descendsFrom(theirs.id()) {
		return false
	}
	others := len(n.Placement().Members) - 1
	gone := 0
	for _, p := range n.peers {
		if p.fresh() && p.history == theirs.id() && n.Placement().Member(p.name) != nil {
			gone++
		}
	}
	later := cmp.Or(cmp.Compare(theirs.Born, n.clusterMetadata.Born), len(theirs.Steps)-len(n.clusterMetadata.Steps), cmp.Compare(theirs.id(), n.clusterMetadata.id())) > 0
	if !later && n.ticks%complainTicks == 2*joinTicks {
		n.cfg.Logger.Error("a peer belongs to another history, and is ignored; empty the folders of those on the wrong one", "peer", theirs.Member)
	}
	return later && 2*gone > others
}

// adopt takes another history, with the replicas that still hold in it.
func (n *Node) adopt(next clusterMetadata) {
	was := n.clusterMetadata
	if was.id() == 0 {
		n.err = n.checkBases(&next)
	} else if was.Cluster != next.Cluster {
		n.err = fmt.Errorf("the log's folder is of the cluster %s, and the other servers are %s; correct --members or --dir, or empty the folder", was.Cluster, next.Cluster)
	}
	if n.err != nil {
		return
	}
	shared := was.shared(&next)
	rival := was.rivals(&next)
	related := shared > 0
	next.Left = was.Left
	if rival {
		next.Left = map[uint64]uint64{was.id(): was.Steps[shared-1].ID}
		maps.Copy(next.Left, was.Left)
	}
	if related && !rival && next.generation(PlacementStream) == was.generation(PlacementStream) && was.Placement.Version > next.Placement.Version {
		next.Placement = was.Placement
	}
	next.Steps = slices.Clone(next.Steps)
	last := &next.Steps[len(next.Steps)-1]
	for _, f := range last.Forks {
		if f.Member == n.cfg.Name && f.Boot != n.run.Boot { // Its replica is about to forget that it is unverified.
			last.Without = n.mayDoWithout(*last)
		}
	}
	n.setClusterMetadata(next)
	n.adoptions++
	if was.id() != 0 {
		n.cfg.Logger.Warn("the cluster has a new history, after a restore or a recovery; nothing needs doing", "was", was.history(len(was.Steps)-1), "is", n.History())
	}
	n.pending = nil
	n.cfg.Consent = n.cfg.Consent && !related
	if was.id() != 0 {
		n.forgetCheckpoints()
	}
	for stream, name := range n.streams {
		generation := next.generation(name)
		r := n.replicas[stream]
		switch {
		case !related:
			n.replicas[stream] = nil
		case was.generation(name) > uint64(shared):
			// Its group was begun by the rival that this member leaves, so it counts as one from before the present group.
			// It is not seeded here, as that might be the second time. If it is the survivor, it takes another recovery.
			if r != nil {
				r.lie()
				r.Generation = min(r.Generation, generation-1, uint64(shared))
			}
		case generation != was.generation(name):
			n.fork(stream, r, next.Steps[generation-1].Forks[name])
		}
	}
	if was.id() == 0 {
		n.seedAsFounder(was.Placement)
	}
	n.restateAndQuiet()
	if n.joined {
		n.place()
	}
}

// lie takes the replica out of its group. It stays until the new group has a leader, in case another recovery needs it.
func (r *replica) lie() {
	r.raft = nil
	r.held = nil
	r.whole = false
	r.unverified = false
	r.rebooted = false
	r.unwitnessed = 0
}

// fork begins a stream's new group, if this member is the one to do it.
func (n *Node) fork(stream int, r *replica, f fork) {
	if r != nil {
		r.lie()
	}
	if f.Member != n.cfg.Name {
		return
	}
	if f.Boot != n.run.Boot {
		n.cfg.Logger.Warn("this server restarted before it heard of a recovery; if the log does not go on within a minute, run `vouch recover` again", "stream", n.streams[stream])
		return
	}
	if r == nil || n.streams[stream] == PlacementStream || f.Rebased && f.Base == f.Last {
		r = n.newReplica(stream, State{})
	}
	if own := r.describe(); own.Damaged > max(own.Sure, f.Base) && (f.BlankUntil == 0 || max(own.Sure, f.Base) < f.Sure || r.hasUnread()) {
		n.cfg.Logger.Error("the log has damage that the recovery did not know of; run `vouch recover` again", "stream", n.streams[stream])
		return
	}
	r.ID = n.newID()
	r.seed(f.Last)
	if f.Rebased {
		base := r.point(r.indexOf(f.Base+1) - 1)
		for ; r.Applied < base.Index; r.Applied++ { // The checkpoint stands for them.
			r.cached += len(r.slot(r.Applied + 1).entry.Data)
		}
		r.trim(base)
	}
}

// seed makes the replica the only voter of a new group, with all its entries committed. If it has none, they follow on from base.
func (r *replica) seed(base uint64) {
	if r.Last.Index == 0 {
		r.reset(Point{Index: 1, Term: 1, Position: base})
	}
	r.blankDamaged()
	r.Generation = r.node.clusterMetadata.generation(r.node.streams[r.stream])
	r.Former = 0
	r.Floor = Point{}
	r.State.Term = max(r.State.Term, r.Last.Term) + 1
	r.Vote = 0
	r.Commit = r.Last.Index
	r.Conf = Conf{Index: r.Last.Index, Voters: []ID{r.ID}}
	r.promise()
}

func (n *Node) setClusterMetadata(c clusterMetadata) {
	c.Member = n.cfg.Name
	n.clusterMetadata = c
	n.members = map[uint64]string{}
	n.encoded, _ = json.Marshal(c) // Plain values cannot fail.
	for _, m := range c.Placement.Members {
		n.members[tagOf(m.Name)] = m.Name
	}
}

func (n *Node) adoptEncodedPlacement(data []byte) error {
	var next placement.Map
	if err := format.DecodeJSON(data, &next); err != nil {
		return err
	} else if len(next.Streams) != len(n.streams) {
		return fmt.Errorf("it has %d streams in place of %d", len(next.Streams), len(n.streams))
	}
	n.adoptPlacement(next)
	return nil
}

// decodeClusterMetadata returns nil for none. Members write down and pass on what they have read, so a field that one dropped would be lost.
func decodeClusterMetadata(data []byte, whose string) (c *clusterMetadata, _ error) {
	if len(data) == 0 {
		return nil, nil
	} else if err := format.DecodeJSON(data, &c); err != nil {
		return nil, fmt.Errorf("cannot take the placement that %s has: %w", whose, format.Unknown(err))
	}
	return c, nil
}

// adoptPlacement takes a committed placement, if it is newer.
func (n *Node) adoptPlacement(next placement.Map) {
	if c := n.clusterMetadata; next.Version > c.Placement.Version {
		c.Placement = next
		n.setClusterMetadata(c)
		n.restate()
		n.reportDue = true
		n.clusterMetadataDue = true
	}
}
