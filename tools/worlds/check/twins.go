package check

import (
	"iter"
	"slices"
	"strings"

	"vouch/tools/worlds/world"
)

// twins yields worlds in which a sender that was without the target or a series stayed so, and had sent exactly the same by now.
// They are the only excuse for a clean answer that lacks a series: nobody can name what has left no trace.
//
// A sender that falls silent has also, for a while, sent the same as one that removed the target. That is
// no excuse, since the cluster knows that it is waiting.
func (o *oracle) twins(sender, now int) iter.Seq[world.World] {
	return func(yield func(world.World) bool) {
		s := o.Senders[sender]
		never := o.World
		never.Senders = slices.Clone(o.Senders)
		never.Senders[sender].Joins = 1
		never.Senders[sender].Script = strings.Repeat(string(world.Removed), len(s.Script))
		if o.sendsTheSame(never, sender, now) && !yield(never) {
			return
		}
		last := world.OK
		if s.Joins == 1 {
			last = world.Removed
		}
		for i, act := range []world.Act(s.Script) {
			twin := o.World
			twin.Senders = slices.Clone(o.Senders)
			twin.Senders[sender].Script = s.Script[:i] + strings.Repeat(string(last), len(s.Script)-i)
			without := last == world.Removed || last == world.Ends
			if without && o.sendsTheSame(twin, sender, now) && !yield(twin) {
				return
			}
			if act != world.Down {
				last = act
			}
		}
	}
}

// sendsTheSame reports whether the cluster would by now have the same samples from a sender in another world.
func (o *oracle) sendsTheSame(twin world.World, sender, now int) bool {
	inTwin := map[world.Sample]bool{}
	for _, m := range twin.Messages(sender) {
		inTwin[m.Sample] = true
		undone := o.Backup < m.Due && m.Due < o.Restore && o.Restore <= now
		timed := o.Senders[sender].Kind != world.Collector
		if timed && m.Due <= now && !undone && !o.saved(sender, m.Sample, now) {
			return false
		}
	}
	for s := range o.heard[sender] {
		if o.saved(sender, s, now) && !inTwin[s] {
			return false
		}
	}
	return true
}
