package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// ErrNothingLost refuses a recovery that is not needed.
var ErrNothingLost = errors.New("no log has lost most of its replicas, so there is nothing to recover")

// A Loss is a stream that can have no leader again, and what a recovery would keep of it.
type Loss struct {
	Stream   string
	Lost     []string // The members whose replicas are given up, with whatever only they had.
	Survivor string   // The one whose replica is kept; empty if there is none, and all is lost.
	Kept     uint64   // The last position that stays.
	Through  uint64   // When the survivor got it, in Unix ms.
	fork     fork
}

// PlanRecovery says what Recover would do. Members that are out of touch may come back with their
// disks, so it fails if that would matter, unless they are among those to do without.
func (n *Node) PlanRecovery(without []string) (losses []Loss, err error) {
	var awaited []string
	for _, p := range n.peers {
		if p.fresh() && n.clusterMetadata.descendsFrom(p.history) { // The last recovery may be about to take effect there.
			awaited = append(awaited, p.name)
		}
	}
	for stream := range n.streams {
		g := n.group(stream)
		if g.hasMajority() {
			continue
		}
		if g.led { // Either it has a majority that this member cannot see, or it is about to step down.
			return nil, fmt.Errorf("%s seems to have lost its majority, but still has a leader; try again in a few seconds", n.streams[stream])
		}
		awaited = append(awaited, slices.DeleteFunc(g.silent, func(name string) bool { return slices.Contains(without, name) })...)
		losses = append(losses, n.lossOf(stream, g))
	}
	slices.Sort(awaited)
	if len(awaited) > 0 && len(losses) > 0 {
		return nil, fmt.Errorf("a recovery has to hear from %s; start each, on an empty folder if its disk is lost, or name it in --without if the machine is gone for good",
			strings.Join(slices.Compact(awaited), " and "))
	}
	if len(losses) == 0 {
		return nil, ErrNothingLost
	}
	return losses, nil
}

// lossOf chooses the replica that would win an election. One from before an earlier recovery will do if that came to nothing.
func (n *Node) lossOf(stream int, g group) Loss {
	loss, best := Loss{Stream: n.streams[stream], fork: fork{Member: n.cfg.Name, Boot: n.run.Boot}}, Replica{}
	for _, m := range n.Placement().Members {
		r := n.reported(m.Name, stream)
		if r.Last.Index > 0 && cmp.Or(cmp.Compare(r.Generation, best.Generation), r.Last.compare(best.Last)) > 0 {
			best, loss.Survivor = r, m.Name
		}
	}
	if p := n.peer(loss.Survivor); p != nil {
		loss.fork = fork{Member: p.name, Boot: p.Boot}
	}
	loss.fork.Sure, loss.fork.Last = best.Sure, best.Last.Position
	if loss.Stream == PlacementStream { // Each of its entries is whole, and the members pass on the newest.
		loss.fork.Last = n.Placement().Version
	}
	loss.Kept, loss.Through = loss.fork.Last, best.Appended
	for _, name := range n.Placement().Streams[stream].Group() {
		if r := g.replicas[name]; !g.conf.votes(r.ID) {
			loss.Lost = append(loss.Lost, name)
		}
	}
	return loss
}

// Recover begins a new history, in which each lost stream goes on from its survivor. The other members follow as
// they hear of it, in any order. losses must be what PlanRecovery has just returned.
func (n *Node) Recover(losses []Loss) {
	next, forks := n.clusterMetadata, map[string]fork{}
	for _, loss := range losses {
		forks[loss.Stream] = loss.fork
		n.cfg.Logger.Warn("recovering a log by force, as an operator has asked; samples that only the lost disks had are given up", "stream", loss.Stream, "survivor", loss.Survivor, "kept", loss.Kept, "lost", loss.Lost)
	}
	next.Steps = append(slices.Clip(next.Steps), step{n.cfg.Rand() | 1, forks})
	n.adopt(next)
}

// recoverByConsent recovers once all who have lost a replica have said so. The first of them acts for all.
func (n *Node) recoverByConsent() {
	if !n.cfg.Consent {
		return
	}
	losses, err := n.PlanRecovery(nil)
	if errors.Is(err, ErrNothingLost) && n.Votes() {
		n.cfg.Consent = false
	}
	var lost []string
	for _, loss := range losses {
		lost = append(lost, loss.Lost...)
	}
	withholds := func(name string) bool { return name != n.cfg.Name && !n.peer(name).Consents }
	if len(lost) > 0 && slices.Min(lost) == n.cfg.Name && !slices.ContainsFunc(lost, withholds) {
		n.Recover(losses)
	}
}
