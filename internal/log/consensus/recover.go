package consensus

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash/fnv"
	"slices"
	"strings"

	"vouch/internal/log/placement"
)

// ErrNothingLost refuses a recovery that is not needed.
var ErrNothingLost = errors.New("no log has lost most of its replicas or is stuck on damage, so there is nothing to recover")

// A Loss is a stream that cannot go on, and what a recovery would keep of it.
type Loss struct {
	Stream   string
	Lost     []string // The members whose replicas are given up, with whatever only they had.
	Survivor string   // The one whose replica or checkpoint is kept; empty if there is none, and all is lost.
	Kept     uint64   // The last position that stays.
	Unsure   uint64   // How many entries up to Kept may never have been committed. Others may have been in their place, and are lost.
	Through  uint64   // When the survivor got it, in Unix ms, if that is known.
	Blanked  uint64   // If not zero, the first of some positions before Kept whose entries are damaged, and are lost too.
	fork     fork
	without  []string
}

// PlanRecovery says what Recover would do. Members that are out of touch may come back with their
// disks, so it fails if that would matter, unless they are among those to do without.
func (n *Node) PlanRecovery(without []string) (losses []Loss, err error) {
	var awaited, rivals []string
	for _, p := range n.peers { // The last recovery may be about to take effect there.
		switch {
		case !p.fresh() || slices.Contains(without, p.name):
		case n.clusterMetadata.descendsFrom(p.history):
			awaited = append(awaited, p.name)
		case p.clusterMetadata != nil && n.clusterMetadata.rivals(p.clusterMetadata):
			rivals = append(rivals, p.name)
		}
	}
	var early error
	for stream := range n.streams {
		g := n.group(stream)
		if g.hasMajority() && !n.isStuck(stream) {
			continue
		}
		if g.led && !g.hasMajority() { // Either it has a majority that this member cannot see, or it is about to step down.
			return nil, fmt.Errorf("%s seems to have lost its majority, but still has a leader; try again in a few seconds", n.streams[stream])
		}
		awaited = append(awaited, slices.DeleteFunc(g.silent, func(name string) bool { return slices.Contains(without, name) })...)
		loss := n.lossOf(stream, g)
		loss.without = without
		losses, early = append(losses, loss), cmp.Or(early, n.checkLoss(stream, loss))
	}
	slices.Sort(awaited)
	switch {
	case len(losses) == 0:
		return nil, ErrNothingLost
	case len(rivals) > 0: // To do without it would give up its replicas, which may be the only ones.
		return nil, fmt.Errorf("%s is running in another recovery of the cluster; start every server that you can, and try again in a few seconds; "+
			"if this lasts, choose the side whose disks are to be kept, and empty the folders of the other", slices.Min(rivals))
	case len(awaited) > 0:
		return nil, fmt.Errorf("a recovery has to hear from %s; start each, on an empty folder if its disk is lost, or name it in --without if the machine is gone for good",
			strings.Join(slices.Compact(awaited), " and "))
	case early != nil:
		return nil, early
	}
	return losses, nil
}

// bestReplica chooses the one that would win an election. One from before an earlier recovery will do if that came to nothing.
func (n *Node) bestReplica(stream int) (best Replica, member string) {
	for _, m := range n.Placement().Members {
		r := n.reported(m.Name, stream)
		if r.Last.Index > 0 && cmp.Or(cmp.Compare(r.Generation, best.Generation), r.Last.compare(best.Last), cmp.Compare(r.Sure, best.Sure)) > 0 {
			best, member = r, m.Name
		}
	}
	return best, member
}

// isStuck reports whether a stream is of no use in spite of its majority: it has damage that nobody can
// repair or has read past, or it begins after every checkpoint.
func (n *Node) isStuck(stream int) bool {
	log, _ := n.bestReplica(stream)
	checkpoint, _ := n.bestCheckpoint(stream)
	if checkpoint.Saved < log.Damaged && log.Damaged <= checkpoint.Applied { // The next checkpoint will cover it.
		return false
	}
	return log.Stuck || n.beginsAfter(stream, log, checkpoint.Applied)
}

// beginsAfter reports whether a log cannot be followed from the best checkpoint, which is at a position.
func (n *Node) beginsAfter(stream int, log Replica, checkpoint uint64) bool {
	return n.isCheckpointed(stream) && checkpoint < log.Base.Position
}

// lossOf joins the best checkpoint and the best log, or takes the checkpoint alone if the log adds nothing to it.
// It does not depend on who asks, so that recoveries which are begun at once are the same one.
func (n *Node) lossOf(stream int, g group) Loss {
	log, survivor := n.bestReplica(stream)
	checkpoint, holder := n.bestCheckpoint(stream)
	loss := Loss{Stream: n.streams[stream], Survivor: survivor, Through: log.Appended}
	f := fork{Sure: log.Sure, Last: log.Last.Position}
	switch saved := checkpoint.Saved; {
	case loss.Stream == PlacementStream: // Each of its entries is whole, and the members pass on the newest.
		f.Last = n.Placement().Version
	case saved > f.Last || n.beginsAfter(stream, log, saved):
		f = fork{Sure: saved, Last: saved, Rebased: true, Base: saved}
		loss.Survivor = holder
		loss.Through = 0
	default:
		if saved > f.Sure {
			f.Sure = saved
			f.Rebased = true
			f.Base = saved
		}
		loss.Unsure = f.Last - f.Sure
		if log.Damaged > f.Sure {
			f.BlankUntil = max(1, int64(log.Appended))
			loss.Blanked = f.Sure + 1
		}
	}
	f.Member = cmp.Or(loss.Survivor, n.Health().Up[0])
	f.Boot = n.run.Boot
	if f.Member != n.cfg.Name {
		f.Boot = n.peer(f.Member).Boot
	}
	loss.fork, loss.Kept = f, f.Last
	for _, name := range n.Placement().Streams[stream].Group() {
		// A stream that has its majority is stuck, and then nobody has what is missing.
		if r := g.replicas[name]; !g.conf.votes(r.ID) || g.hasMajority() {
			loss.Lost = append(loss.Lost, name)
		}
	}
	return loss
}

// checkLoss refuses a loss that may yet turn out smaller.
func (n *Node) checkLoss(stream int, loss Loss) error {
	for _, m := range n.Placement().Members {
		if n.reported(m.Name, stream).hasUnsaved() {
			return fmt.Errorf("%s has yet to read or to save its checkpoint of %s; try again in a few seconds, and check its disk if this lasts", m.Name, loss.Stream)
		}
	}
	log, survivor := n.bestReplica(stream)
	if loss.Blanked != 0 && !log.Stuck {
		return fmt.Errorf("%s is still trying to read or to repair entries of %s; try again in a few seconds, and check its disk if this lasts", survivor, loss.Stream)
	}
	return nil
}

// Recover begins a new history, in which each lost stream goes on from its survivor. The other members follow as
// they hear of it, in any order. losses must be what PlanRecovery has just returned.
func (n *Node) Recover(losses []Loss) {
	next := n.clusterMetadata
	forks := map[string]fork{}
	var without []string
	for _, loss := range losses {
		forks[loss.Stream], without = loss.fork, loss.without
		n.cfg.Logger.Warn("recovering a log by force, as an operator has asked; samples that only the lost disks had are given up",
			"stream", loss.Stream, "survivor", loss.Survivor, "kept", loss.Kept, "unsure", loss.Unsure, "blanked", loss.Blanked, "lost", loss.Lost)
	}
	// The history is named by its content, so members that decide the same at once begin the same one.
	// No name comes twice, as each fork has the random Boot of a process that leaves the old history.
	name := fnv.New64a()
	_ = json.NewEncoder(name).Encode(step{ID: next.id(), Forks: forks}) // Plain values cannot fail.
	next.Steps = append(slices.Clip(next.Steps), step{name.Sum64() | 1, forks, nil, n.now, without, n.absentees()})
	n.adopt(next)
}

const (
	// repeatTicks leaves every member that is up the time to show a group that has begun.
	repeatTicks = 5 * joinTicks
	// repeatWithin is for how long an operator's word holds, in ms.
	repeatWithin = 3600_000
)

// repeatRecovery is for a survivor that restarted before it heard of a recovery. It must not begin the new group, since it
// cannot know that its last process has not. Another history is safe, and needs no new consent if it gives up the very same.
func (n *Node) repeatRecovery() {
	last := n.clusterMetadata.Steps[len(n.clusterMetadata.Steps)-1]
	unbegun := func(name string) bool {
		stream := slices.Index(n.streams, name)
		generation := n.clusterMetadata.generation(name)
		_, forked := last.Forks[name]
		return forked && stream >= 0 && !slices.ContainsFunc(n.Placement().Members, func(m placement.Member) bool {
			r := n.reported(m.Name, stream)
			return r.Generation == generation && len(r.Conf.Voters) > 0
		})
	}
	missed := func(name string) bool {
		return last.Forks[name].Member == n.cfg.Name && last.Forks[name].Boot != n.run.Boot && unbegun(name)
	}
	if n.ticks < repeatTicks || n.now > last.At+repeatWithin || !slices.ContainsFunc(n.streams, missed) {
		return
	}
	losses, err := n.PlanRecovery(n.mayDoWithout(last))
	differs := func(loss Loss) bool {
		was := last.Forks[loss.Stream]
		if was.Member != n.cfg.Name && len(n.group(slices.Index(n.streams, loss.Stream)).silent) > 0 {
			return true // Only that survivor can tell that its disk is not old.
		}
		blanksMore := loss.Blanked != 0 && (was.BlankUntil == 0 || loss.fork.Sure < was.Sure)
		return !unbegun(loss.Stream) || loss.Kept != was.Last || blanksMore
	}
	if err == nil && !slices.ContainsFunc(losses, differs) {
		n.Recover(losses)
	}
}

// mayDoWithout returns those whom a step did not wait for, unless this member's disk may be old. It might then have begun
// the new group and forgotten it, and one of them might have come back and be all that is left of that group.
func (n *Node) mayDoWithout(s step) []string {
	if slices.ContainsFunc(n.replicas, func(r *replica) bool { return r != nil && (r.unverified || !r.votes() || r.Floor != Point{}) }) {
		return nil
	}
	return s.Without
}

// recoverByConsent recovers once all who have lost a replica have said so. The first of them acts for all.
func (n *Node) recoverByConsent() {
	if !n.cfg.Consent {
		return
	}
	losses, err := n.PlanRecovery(nil)
	if errors.Is(err, ErrNothingLost) && n.Votes() && !slices.Contains(n.checkpoints, UnknownCheckpoint) {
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
