package consensus

import "slices"

// This file is the guard against disks that have forgotten. Such a disk takes new IDs, so that whatever it once
// promised was promised by a replica that is now dead. All that is left to do here is to notice.

// compareRuns finds a disk that was rolled back in place or has lost its end: it has started with fewer writes
// than its last process had reported. The peer may show that of this member, or this member of the peer.
func (n *Node) compareRuns(p *peer) {
	if n.cfg.Trusting {
		return
	}
	rolledBack := func(seen, now diskProgress, bootCount uint64) bool {
		return seen.Disk == now.Disk && seen.Boot != now.Boot && seen.Count > bootCount
	}
	accused := slices.ContainsFunc(p.Seen, func(seen diskProgress) bool { return rolledBack(seen, n.run, n.bootCount) })
	if accused && n.caughtUp { // The peer's own disk must be old, and remember one of ours that the others had forgotten.
		n.renameDisk()
	} else if accused {
		n.distrustDisk(p.name + " has seen later writes than it has")
	}
	i := slices.IndexFunc(n.seen, func(seen diskProgress) bool { return seen.Member == p.Member })
	if i < 0 {
		i, n.seen = len(n.seen), append(n.seen, p.diskProgress)
	}
	p.old = rolledBack(n.seen[i], p.diskProgress, p.BootCount)
	if !p.old {
		n.seen[i] = p.diskProgress
	}
}

// distrustDisk is for a disk that has surely lost something.
func (n *Node) distrustDisk(why string) {
	n.cfg.Logger.Warn("this server's disk has lost part of the log; it will catch up before it votes", "why", why)
	for _, r := range n.replicas {
		if r != nil {
			r.rename(n.newID(), 0)
		}
	}
	n.renameDisk()
}

// renameDisk leaves behind whatever the peers remember of this disk's writes.
func (n *Node) renameDisk() {
	n.run.Disk = n.cfg.Rand()
	n.copied = false
	n.restateAndQuiet()
}

// noteCaughtUp finds that the disk lacks nothing now, however old it was at the start. To distrust it later would put nothing right.
func (n *Node) noteCaughtUp() {
	if n.caughtUp || slices.ContainsFunc(n.replicas, func(r *replica) bool { return r != nil && !(r.whole && r.isCounted()) }) {
		return
	}
	n.caughtUp = true
	// A copy whose replicas all vote under new IDs is a new disk, and should be so to the next process too.
	if n.copied && !slices.ContainsFunc(n.replicas, func(r *replica) bool { return r != nil && r.Former != 0 }) {
		n.renameDisk()
	}
}

// isSuperseded reports whether the disk has no vote left, since another has stood in for it. The peers have then forgotten
// its writes, and cannot show that it is old. Were it to keep its name, one that returns on an old disk could do so at any later time.
func (n *Node) isSuperseded() (so bool) {
	for r := range n.running {
		conf := n.group(r.stream).conf
		if conf.votes(r.ID) || conf.votes(r.Former) {
			return false
		}
		so = so || r.votes() && slices.ContainsFunc(conf.Voters, func(id ID) bool { return belongsTo(id, n.cfg.Name) })
	}
	return so
}

// doubtDisk is for files that are a copy. They may be all that they were, or may be old.
func (n *Node) doubtDisk() {
	n.cfg.Logger.Warn("the log's files are a copy, and may be old; this server will catch up before it votes")
	n.copied = true
	for _, r := range n.replicas {
		if r != nil {
			r.doubt()
		}
	}
	n.restateAndQuiet()
}

func (r *replica) doubt() {
	if r.votes() && r.Floor == (Point{}) {
		r.rename(r.node.newID(), r.ID)
	} else {
		r.rename(r.node.newID(), r.Former)
	}
}

// rename makes a new replica of this one. It keeps its entries, which were some leader's and so can mislead none.
func (r *replica) rename(id, former ID) {
	r.ID = id
	r.Former = former
	r.Floor = Point{}
	r.unverified = false
	r.rebooted = false
	r.spared = false
	r.promise()
	if r.raft != nil {
		r.start()
	}
}

// verify is for a replica whose machine has rebooted. A volume that was rolled back to a snapshot meanwhile looks just
// like one that lost power at that moment, and only the other member of some majority knows better. So the replica takes
// no part until it has heard from them all. If one of them has seen later writes, it has a new ID by then. But reports
// trail the writes, so it also gives no vote in a term that has begun, nor to a worse log than the best voter's.
//
// During a move, the silent member may be the dead one that is being replaced, and the others a majority by themselves.
// There is then no need to know the disk's age: the replica catches up from them under a new ID, as a copy does.
func (r *replica) verify() {
	n, group := r.node, r.node.group(r.stream)
	owner := slices.Contains(n.owners(r.stream), n.cfg.Name)
	if len(group.silent) > 0 && r.mustReach == nil && owner && n.ticks >= 2*joinTicks && group.led && group.hasMajority() {
		n.cfg.Logger.Info("this machine has rebooted, and catches up from a majority that does not need it", "stream", n.streams[r.stream])
		if r.Floor == (Point{}) && (r.Former == 0 || group.conf.votes(r.ID)) { // It may have been given a vote, and not have heard.
			r.Former = r.ID
		}
		r.doubt()
		r.spared = true
		n.restateAndQuiet()
		return
	}
	if len(group.silent) == 0 && r.mustReach == nil && n.isSuperseded() {
		n.distrustDisk("a later disk of this server's has been given its votes")
		return
	}
	if len(group.silent) == 0 {
		term, best := group.furthest(func(theirs Replica) bool { return group.conf.votes(theirs.ID) })
		if r.mustReach == nil {
			r.rebooted = r.rebooted && !group.wentOnWithout(r)
			if term > r.State.Term || r.Vote == 0 {
				r.State.Term = term
				r.Vote = r.ID
			}
			r.promise()
			r.start()
		}
		if r.mustReach == nil || best.compare(*r.mustReach) < 0 { // If the best has lost its disk, this is not the bad one.
			r.mustReach = &best
		}
	}
	if r.mustReach != nil && r.Last.compare(*r.mustReach) >= 0 {
		r.unverified = false
		n.reportDue = true
	} else if len(group.silent) > 0 && n.ticks%complainTicks == 2*joinTicks {
		n.cfg.Logger.Warn("this machine has rebooted, so its disk might be an old snapshot; it votes once the other owners are back",
			"stream", n.streams[r.stream], "missing", group.silent)
	}
}

// Wake is for a machine that seems to have been suspended for long. It may be a snapshot that was resumed
// together with its memory, and has gone on once already. So it counts as a new process on a machine that has rebooted.
func (n *Node) Wake() {
	if n.cfg.TrustVolume || n.cfg.Trusting || n.alone() {
		return
	}
	n.run.Boot = n.cfg.Rand() | 1
	n.bootCount = n.synced
	n.caughtUp = false
	n.reportDue = true
	for _, p := range n.peers {
		p.silence = reportLife
	}
	for r := range n.running {
		r.woken = r.woken || !r.unverified
		r.unverified = true
		r.rebooted = true
		r.mustReach = nil
		r.start()
	}
	n.settle()
}

// NeverSlept takes Wake back, once it is known that the machine's clock was only set ahead.
func (n *Node) NeverSlept() {
	for r := range n.running {
		if r.woken && r.unverified {
			r.unverified = false
			r.rebooted = false
			n.reportDue = true
		}
	}
}

// seekWitness is for a rebooted replica that has heard from all. That proves nothing if a voter has lost its disk: the two
// were a majority, and may have gone on after a snapshot. Far more often it was a power cut, and a wait for an operator would
// then stop a cluster that has one bad disk. So the group goes on, and says that it may have lost something. It cannot
// elect a leader without this replica, whose vote tells the winner to markLoss.
func (r *replica) seekWitness() {
	group := r.node.group(r.stream)
	lost := func(id ID) bool {
		theirs := group.of(id)
		return id != r.ID && theirs.ID != 0 && (theirs.ID != id || theirs.Floor != Point{})
	}
	if r.node.streams[r.stream] == PlacementStream { // The members pass on the newest, so it needs no witness.
		r.rebooted = false
	} else if slices.ContainsFunc(group.conf.allVoters(), lost) {
		r.unwitnessed = r.mustReach.Index
	} else if r.whole {
		r.rebooted = false
	}
}

// markLoss has a new leader begin with an empty entry. To a reader, that stands for any that are missing there.
func (r *replica) markLoss() {
	r.node.cfg.Logger.Warn("one server has rebooted and another has lost its disk, so nobody can tell whether the first one's volume was rolled back; "+
		"answers warn of the time without a leader; if it was rolled back, repeat the changes of queries and rules since", "stream", r.node.streams[r.stream])
	_ = r.raft.Propose(header{Append, 1, r.Last.Position + 1}.appendTo(nil)) // A new leader refuses nothing.
}

// mayVoteFor reports whether a candidate's log has all that this replica may have forgotten.
func (r *replica) mayVoteFor(last Point) bool {
	return last.compare(r.Floor) >= 0 && (!r.unverified || last.compare(*r.mustReach) >= 0)
}

// resume lets a replica take a dead voter's ID, where the group would otherwise need a recovery that has nothing to
// lose. All the voters' members must be in touch, and either
//
//   - none is known to have lost anything, and too many are copies, as when a cluster is moved to new disks; or
//   - every majority, also after a change that is under way, includes a voter that is still what it was, as in a cluster of two.
//
// The best of their logs then has all that was committed, and the replica votes for no worse one.
// One that was spared has now heard from all, which is all that its reboot asked for. So it counts as still what it was.
func (r *replica) resume() {
	n, group := r.node, r.node.group(r.stream)
	newestFirst := slices.Concat(group.conf.Voters, group.conf.Outgoing)
	i := slices.IndexFunc(newestFirst, func(id ID) bool { return belongsTo(id, n.cfg.Name) })
	if i < 0 || group.conf.votes(r.ID) || group.led || len(group.silent) > 0 {
		return
	}
	stands := func(id ID) bool { return group.of(id).ID == id && group.of(id).Floor == Point{} }
	lost := func(id ID) bool { return group.of(id).ID != id && group.of(id).Former != id }
	spared := r.spared && r.Former == newestFirst[i]
	fallen := func(id ID) bool { // In a swap, a member that has resumed may stand under the other of its two IDs.
		now := group.of(id).ID
		return !stands(id) && !(group.conf.votes(now) && stands(now)) && !(spared && id == r.Former)
	}
	if group.conf.hasQuorum(stands) || slices.ContainsFunc(newestFirst, lost) && group.conf.mayHaveCommitted(fallen) {
		return
	}
	n.cfg.Logger.Info("voting again, as all replicas are here and the best of them will lead", "stream", n.streams[r.stream])
	term, floor := group.furthest(anyReplica)
	if spared { // As in verify. A lost disk's log may be the longest, and no candidate could then match it.
		_, floor = group.furthest(group.mayLead)
	}
	r.State.Term, r.Vote = term+1, 0 // Past any in which it may have voted.
	r.rename(newestFirst[i], r.Former)
	if floor.compare(r.Last) > 0 {
		r.Floor = floor
	}
	if spared && !group.wentOnWithout(r) {
		r.rebooted, r.mustReach = true, &floor
		r.seekWitness()
	}
	n.reportDue = true
}

// A group is what the members in touch say of one stream.
type group struct {
	node     *Node
	replicas map[string]Replica
	conf     Conf     // The newest that any of them knows.
	led      bool     // One of them leads.
	silent   []string // The members out of touch that have a vote, or may have one.
}

func (n *Node) group(stream int) group {
	g := group{node: n, replicas: map[string]Replica{}}
	for _, m := range n.Placement().Members {
		if r, ok := n.replicaOn(m.Name, stream); ok {
			g.replicas[m.Name], g.led = r, g.led || r.Leading
			if r.Conf.Index > g.conf.Index {
				g.conf = r.Conf
			}
		}
	}
	for _, m := range n.Placement().Members {
		concerned := slices.Contains(n.Placement().Streams[stream].Group(), m.Name) || g.countsOn(m.Name)
		if concerned && m.Name != n.cfg.Name && !n.inTouch(n.peer(m.Name)) {
			g.silent = append(g.silent, m.Name)
		}
	}
	return g
}

// countsOn reports whether a replica of that member has a vote.
func (g group) countsOn(member string) bool {
	return slices.ContainsFunc(g.conf.allVoters(), func(id ID) bool { return belongsTo(id, member) })
}

// furthest returns the latest term of any replica, and the end of the best log of those that are chosen.
func (g group) furthest(chosen func(Replica) bool) (term uint64, best Point) {
	for _, r := range g.replicas {
		term = max(term, r.Term)
		if chosen(r) && r.Last.compare(best) > 0 {
			best = r.Last
		}
	}
	return term, best
}

func anyReplica(Replica) bool { return true }

// mayLead reports whether a replica votes, or may resume.
func (g group) mayLead(r Replica) bool { return g.conf.votes(r.ID) || g.conf.votes(r.Former) }

// wentOnWithout reports whether another voter took entries for some seconds after a replica's last, and so was not the one
// that was away. Had the replica been there meanwhile, that voter would have seen its later writes.
func (g group) wentOnWithout(r *replica) bool {
	const surely = 2000 // In ms. Reports trail the writes by far less.
	return slices.ContainsFunc(g.conf.allVoters(), func(id ID) bool {
		theirs := g.of(id)
		return theirs.ID == id && theirs.Last.compare(r.Last) > 0 && theirs.Appended > r.Appended+surely
	})
}

// waits reports whether a replica has rebooted, and cannot hear from all the other owners.
func (g group) waits(r Replica) bool { return r.Unverified && len(g.silent) > 0 }

func (g group) hasMajority() bool {
	_, best := g.furthest(g.mayLead)
	return g.conf.hasQuorum(func(id ID) bool { return g.of(id).ID == id && !g.waits(g.of(id)) && best.compare(g.of(id).Floor) >= 0 })
}

// of returns the replica that a voter's member has now.
func (g group) of(id ID) Replica { return g.replicas[g.node.memberOf(id)] }
