package shardlog

import (
	"time"

	"vouch/internal/clock"
)

// longSleep is less than it takes to snapshot a virtual machine, run it on and roll it back, and more than a live migration stops it for.
const longSleep = 10 * time.Second

// A sleeper is a consensus.Node.
type sleeper interface {
	Wake()
	NeverSlept()
}

// A sleepWatch notices that the wall clock has gained much on the monotonic one. Either the machine was suspended,
// or its clock was set ahead. Only the other servers can say which, and that takes a moment, so it first assumes the worse.
type sleepWatch struct {
	machine clock.Source
	cluster *clock.Clock

	lead        time.Duration // Of the wall clock over the monotonic one, at the last look.
	clusterLead time.Duration // Likewise of the cluster's time, but it stays as it was while a gain is unexplained.
	timed       bool          // The server had an estimate of the cluster's time at the last look.
	unexplained bool
	woke        time.Duration // When that gain was noticed.
}

func newSleepWatch(machine clock.Source, cluster *clock.Clock) sleepWatch {
	wall, monotonic := machine()
	return sleepWatch{machine: machine, cluster: cluster, lead: wall - monotonic}
}

// check comes before each input of the node.
func (w *sleepWatch) check(n sleeper) {
	wall, monotonic := w.machine()
	// If most servers have missed the same time, either all their clocks were set, or they slept together and none went on without
	// this one. That is asked before the estimate is read, so that a leap in between cannot pass for agreement.
	since := monotonic - w.woke
	confirmed := w.unexplained && (w.cluster.Shared(since) || !w.cluster.MayHaveSlept(since) && w.cluster.Doubt() == nil)
	estimate := w.cluster.Read().Time
	clusterLead := time.Duration(estimate)*time.Millisecond - monotonic
	switch {
	// Without an estimate, the first would pass for a leap. And a server that lacks one is waiting for just this: a clock that is put right.
	case w.timed && wall-monotonic >= w.lead+longSleep:
		w.unexplained = true
		w.woke = monotonic
		n.Wake()
	case !w.unexplained, clusterLead > w.clusterLead+longSleep/2: // The cluster's time has leapt too, so it did sleep.
		w.unexplained = false
		w.clusterLead = clusterLead
	case confirmed:
		w.unexplained = false
		n.NeverSlept()
	}
	w.lead = wall - monotonic
	w.timed = estimate != 0
}
