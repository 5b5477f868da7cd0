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

// mayFound reports whether this member is the first of the founders, and all are here with nothing.
func (n *Node) mayFound() bool {
	own := n.Placement()
	if n.clusterMetadata.id() != 0 || n.cfg.Abandoned != "" || own.Version != 0 || own.Members[0].Name != n.cfg.Name || n.ticks < foundTicks && !n.alone() {
		return false
	}
	for _, m := range own.Members[1:] {
		p := n.peer(m.Name)
		if p == nil || !p.fresh() || p.clusterMetadata == nil || !slices.Equal(p.clusterMetadata.Placement.Names(), own.Names()) {
			return false
		}
	}
	return !slices.ContainsFunc(n.peers, func(p *peer) bool { return p.fresh() && p.history != 0 })
}

// found begins the first history.
func (n *Node) found() {
	c := n.clusterMetadata
	unzoned, founders := c.Placement, n.founders()
	c.Born, c.Steps = n.now, []step{{ID: n.cfg.Rand() | 1, Founders: founders}}
	for _, p := range n.peers {
		if len(c.Bases) == 0 && p.clusterMetadata != nil {
			c.Cluster = p.clusterMetadata.Cluster
			c.Bases = p.clusterMetadata.Bases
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
// A later process on the same disk cannot know that an earlier one has not voted and been rolled back, so it counts as a copy.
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
		if founders[own].Boot != n.run.Boot {
			r.doubt()
		}
	}
}
