package check

import (
	"slices"
	"strings"

	"vouch/tools/worlds/world"
)

// twins yields worlds in which a sender that was without a series stayed so, and had sent exactly the same by now.
// They excuse a clean answer that lacks a series which the sender has: nobody can name what has left no trace.
//
// A sender that falls silent has also, for a while, sent the same as one that removed the target. That is
// no excuse, since the cluster knows that it is waiting. But once another's good scrape has lacked the series,
// a collector that is cut off is owed it no more than one that has died.
func (o *oracle) twins(sender int, series world.Series, a world.Answer) []world.World {
	s := o.Senders[sender]
	endingIn := func(from int, act world.Act, joins int) world.World {
		twin := o.World
		twin.Senders = slices.Clone(o.Senders)
		twin.Senders[sender].Script = s.Script[:from] + strings.Repeat(string(act), len(s.Script)-from)
		twin.Senders[sender].Joins = joins
		return twin
	}
	candidates := []world.World{endingIn(0, world.Removed, 1), endingIn(0, world.Ends, 1)}
	turns := o.turns[sender]
	for i := 1; i < len(turns); i++ {
		if letter := turns[i].Letter; 0 < letter && letter < len(s.Script) && !o.has(turns, series, turns[i-1].T) {
			for _, act := range []world.Act{world.Removed, world.Ends, world.RelabelledEnds} {
				candidates = append(candidates, endingIn(letter, act, s.Joins))
			}
		}
	}
	if (s.Kind == world.Collector || s.Kind == world.Import) && o.isSeenGone(series, sender, a.At) {
		for letter := range s.Script {
			candidates = append(candidates, endingIn(letter, world.Down, s.Joins))
		}
	}
	for letter := 0; s.Kind == world.Import && letter < len(s.Script); letter++ { // Nobody waits for history that just stops.
		twin := endingIn(letter, world.Down, s.Joins)
		twin.Senders[sender].Script = s.Script[:letter] + string(world.Removed) + twin.Senders[sender].Script[letter+1:]
		candidates = append(candidates, twin)
	}
	return slices.DeleteFunc(candidates, func(twin world.World) bool { return !o.sendsTheSame(twin, sender, a.Now) })
}

// isSeenGone reports whether the last good scrape of any sender but one has lacked a series.
func (o *oracle) isSeenGone(series world.Series, except, at int) bool {
	return o.someSender(func(sender int) bool {
		last, _ := lastTurn(o.turns[sender], at, world.Act.Succeeds)
		return sender != except && last.Act.Lacks(series)
	})
}

// sendsTheSame reports whether the cluster would by now have the same samples from a sender in another world.
func (o *oracle) sendsTheSame(twin world.World, sender, now int) bool {
	inTwin := map[world.Sample]bool{}
	for _, m := range twin.Messages(sender) {
		inTwin[m.Sample] = true
		undone := o.Backup < m.Due && m.Due < o.Restore && o.Restore <= now
		timed := o.Senders[sender].Kind != world.Collector
		if timed && m.Due <= now && !undone && !o.knows(sender, m.Sample, now) {
			return false
		}
	}
	for s := range o.heard[sender] {
		if o.knows(sender, s, now) && !inTwin[s] {
			return false
		}
	}
	return true
}

// neverExposed reports whether a target that had no series of its own up to an answer's time would have had all its senders send the same.
func (o *oracle) neverExposed(series world.Series, a world.Answer) bool {
	twin := o.World
	twin.From = a.At + 1
	return series.Exposed() && o.everySender(func(sender int) bool { return o.sendsTheSame(twin, sender, a.Now) })
}

// mayBeBackEmpty is neverExposed for a target that a sender had removed, and whose series have another instance than its up.
// Until the up shows a failure, or the count shows a series, it may be a Pushgateway that has lost its groups.
func (o *oracle) mayBeBackEmpty(sender int, series world.Series, a world.Answer) bool {
	removed, was := lastTurn(o.turns[sender], a.At, func(a world.Act) bool { return a == world.Removed })
	twin := o.World
	twin.Until = removed.T
	return o.Via == 1 && was && series.Exposed() && o.everySender(func(sender int) bool { return o.sendsTheSame(twin, sender, a.Now) })
}
