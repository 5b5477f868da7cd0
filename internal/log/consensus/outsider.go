package consensus

import (
	"encoding/json"
	"slices"

	"vouch/internal/log/placement"
)

// An outsider is a member that was out of touch at a recovery, and has been removed since. Nobody listens to it any more.
// But it may only have been cut off, and its side may have removed this one too, so that neither would ever hear of the other.
// So it is asked now and then where it stands. Its answer is used for Rival, and changes nothing else.

const (
	askTicks = 20
	// standingLife is for how many ticks an answer is believed. It outlasts a few that are lost.
	standingLife = 5 * askTicks
)

// absentees lists the members that are out of touch.
func (n *Node) absentees() []placement.Member {
	return slices.DeleteFunc(slices.Clone(n.Placement().Members), func(m placement.Member) bool {
		return m.Name == n.cfg.Name || n.inTouch(n.peer(m.Name))
	})
}

// AbsentAtRecovery names the members that were out of touch when this history began.
func (n *Node) AbsentAtRecovery() (names []string) {
	if steps := n.clusterMetadata.Steps; len(steps) > 0 {
		for _, m := range steps[len(steps)-1].Absent {
			names = append(names, m.Name)
		}
	}
	return names
}

// OutsidersToAsk returns those whose Standing is wanted after this tick.
func (n *Node) OutsidersToAsk() (outsiders []placement.Member) {
	if n.ticks%askTicks != 1 {
		return nil
	}
	for _, s := range n.clusterMetadata.Steps {
		for _, m := range s.Absent {
			if n.Placement().HasRemoved(m.Name) && !slices.Contains(outsiders, m) {
				outsiders = append(outsiders, m)
			}
		}
	}
	return outsiders
}

// Standing describes this member's history to one that asks. It is empty unless that history can acknowledge entries
// and hears of no rival among its members: a side that cannot go on, or that refuses already, need not stop the other.
func (n *Node) Standing() []byte {
	if !n.Joined() || n.rivalPeer() != "" {
		return nil
	}
	for stream := range n.streams {
		if g := n.group(stream); g.led && !n.isThin(stream, g.conf) {
			return n.encoded
		}
	}
	return nil
}

// HearOutsider takes an outsider's Standing.
//
// Another cluster, or one that was restored from a backup of this one, shares no step with it. A history from before
// the recovery is as a rule on old disks, which give way as soon as they hear a member. But if it has removed some who
// are members here, it has gone on as a cluster of its own, though it has never needed a recovery.
func (n *Node) HearOutsider(name string, standing []byte) {
	own := &n.clusterMetadata
	theirs := new(clusterMetadata)
	if json.Unmarshal(standing, theirs) != nil || own.shared(theirs) == 0 {
		return
	}
	if !own.rivals(theirs) && !slices.ContainsFunc(own.Placement.Names(), theirs.Placement.HasRemoved) {
		return
	}
	if n.ticks >= n.outsiderUntil {
		n.cfg.Logger.Error("a removed server is at work in another history of this cluster; stop the servers of one side, and empty their folders", "peer", name)
	}
	n.outsider = name
	n.outsiderUntil = n.ticks + standingLife
}
