package consensus

import (
	"cmp"
	"slices"

	"vouch/internal/log/placement"
	"vouch/internal/wire/format"
)

// A founder is a member as it last reported before the founding, with an empty disk.
type founder struct {
	Name       string
	Zone       string `json:",omitempty"`
	Disk, Boot uint64
}

func (f founder) id() ID { return tagOf(f.Name)<<32 | f.Boot>>32 }

func zonesOf(founders []founder) map[string]string {
	zones := map[string]string{}
	for _, f := range founders {
		zones[f.Name] = f.Zone
	}
	return zones
}

// Founding is what a member without a history is told from outside. Empty disks alone found nothing: the
// founders of a living cluster may all have lost theirs, and be cut off from the rest of it.
type Founding struct {
	// Ordered says that an operator is asking this member for a cluster, right now.
	Ordered bool
	// Caller names somebody who is no founder, and is listening to this member as to one of its own.
	Caller string
}

// SetFounding holds until the next call.
func (n *Node) SetFounding(f Founding) { n.founding = f }

// orders reports whether this member passes on an order. To be given a backup is one.
func (n *Node) orders() bool {
	return n.clusterMetadata.id() == 0 && (n.founding.Ordered || len(n.cfg.Bases) > 0)
}

// isUnwanted reports whether this member has listened for long enough, and no living cluster has called it.
func (n *Node) isUnwanted() bool {
	return n.ticks >= foundTicks+int(n.cfg.RedialTime/TickEvery) && n.founding.Caller == ""
}

func (n *Node) isOrdered() bool {
	return n.orders() || slices.ContainsFunc(n.peers, func(p *peer) bool { return p.fresh() && p.Orders })
}

// mayFound reports whether this member is the first of the founders, and either is alone, or has an order that nothing stands against.
func (n *Node) mayFound() bool {
	own := n.Placement()
	isFirstFounder := own.Version == 0 && own.Members[0].Name == n.cfg.Name
	return n.clusterMetadata.id() == 0 && isFirstFounder && (n.alone() || n.isOrdered() && n.obstacleToFounding() == "")
}

// obstacleToFounding is empty if all the founders are here with nothing, and none has a sign of a living cluster.
func (n *Node) obstacleToFounding() string {
	for _, p := range n.peers {
		if p.fresh() && p.history != 0 {
			return p.name + " is in a cluster already"
		}
	}
	if n.founding.Caller != "" {
		return n.founding.Caller + " takes it for a member of a living cluster; let it reach that server's log port, or stop that server"
	}
	for _, m := range n.Placement().Members {
		switch p := n.peer(m.Name); {
		case m.Name == n.cfg.Name:
		case p == nil || !p.fresh():
			return "it has no word from the founder " + m.Name + "; start that with the same --members, and open the port 200 above its own"
		case p.clusterMetadata == nil || !slices.Equal(p.clusterMetadata.Placement.Names(), n.Placement().Names()):
			return m.Name + " has other --members or --shards; give all founders the same"
		case !p.Unwanted:
			return m.Name + " is listening for a living cluster, or is being called by one"
		}
	}
	if !n.isUnwanted() {
		return "it is listening for a living cluster"
	}
	return ""
}

// WaitsFor says why the member has no history, and is empty once it has.
func (n *Node) WaitsFor() string {
	switch {
	case n.clusterMetadata.id() != 0:
		return ""
	case n.Placement().Version != 0:
		return n.cfg.Name + " has an empty log, and waits to hear from the cluster that it has joined"
	case n.isOrdered() || n.alone():
		return n.cfg.Name + " is to found a cluster, but " + cmp.Or(n.obstacleToFounding(), "that is not saved yet")
	}
	return n.cfg.Name + " has an empty folder, and hears of no cluster; if this is a new one, run `vouch init`, " +
		"and otherwise bring back the servers that have its data, or restore a backup"
}

// LacksHistory names a member that is in touch, and has yet to save any history. Until none has, one lost disk might undo a founding.
func (n *Node) LacksHistory() string {
	for _, p := range n.peers {
		if p.fresh() && p.history == 0 && n.Placement().Member(p.name) != nil {
			return p.name
		}
	}
	return ""
}

// found begins the first history.
func (n *Node) found() {
	c := n.clusterMetadata
	unzoned, founders := c.Placement, n.founders()
	c.Born, c.Steps = n.now, []step{{ID: n.cfg.Rand() | 1, Founders: founders}}
	for _, p := range n.peers {
		if len(c.Bases) == 0 && p.clusterMetadata != nil {
			c.Cluster = p.clusterMetadata.Cluster
			c.Bases, c.Final = p.clusterMetadata.Bases, p.clusterMetadata.Final
		}
	}
	c.Placement = unzoned.Zoned(zonesOf(founders))
	c.Cluster = cmp.Or(c.Cluster, format.ClusterName(n.cfg.Rand()))
	n.setClusterMetadata(c)
	n.seedAsFounder(unzoned)
	n.restateAndQuiet()
}

// founders asks each one's own first placement, as a founder is told no zone but its own.
func (n *Node) founders() (all []founder) {
	for _, m := range n.Placement().Members {
		zone, run := m.Zone, n.run
		if p := n.peer(m.Name); p != nil {
			zone, run = p.clusterMetadata.Placement.Member(m.Name).Zone, p.diskProgress
		}
		all = append(all, founder{m.Name, zone, run.Disk, run.Boot})
	}
	return all
}

// seedAsFounder begins each of this member's groups with all of its first owners as voters, so that none ever rests on one disk.
// A later process on the same disk cannot know that an earlier one has not voted and been rolled back, so it counts as rebooted. See verify.
func (n *Node) seedAsFounder(unzoned placement.Map) {
	c := &n.clusterMetadata
	founders := c.Steps[0].Founders
	own := slices.IndexFunc(founders, func(f founder) bool { return f.Name == n.cfg.Name && f.Disk == n.run.Disk })
	if own < 0 || !slices.EqualFunc(founders, unzoned.Names(), func(f founder, name string) bool { return f.Name == name }) {
		return
	}
	for stream, first := range unzoned.Zoned(zonesOf(founders)).Streams {
		if !slices.Contains(first.Owners, n.cfg.Name) || c.generation(first.Name) != 1 {
			continue
		}
		r := n.newReplica(stream, State{ID: founders[own].id()})
		r.seed(c.Bases[first.Name])
		r.Conf.Voters = nil
		for _, f := range founders {
			if slices.Contains(first.Owners, f.Name) {
				r.Conf.Voters = append(r.Conf.Voters, f.id())
			}
		}
		slices.Sort(r.Conf.Voters)
		r.unverified = founders[own].Boot != n.run.Boot
		r.rebooted = r.unverified
	}
}
