package check

import (
	"slices"

	"vouch/tools/worlds/world"
)

// Nobody awaits a series of which nothing has come, and a new host's first gap may be its interval. So one sender
// gets answers about a new host that would be wrong for an old one. Several senders are held to no more than that.

func (o *oracle) isNewToAll() bool {
	return len(o.Senders) > 1 && o.everySender(func(sender int) bool { return o.Senders[sender].Joins == 1 })
}

// isUnheardOf reports whether no sender has yet sent anything of a new host's series up to an answer's time.
func (o *oracle) isUnheardOf(series world.Series, a world.Answer) bool {
	return o.isNewToAll() && !o.someSender(func(sender int) bool {
		return slices.ContainsFunc(o.stored[sender][series], func(s world.Sample) bool { return s.T <= a.At && o.knows(sender, s, a.Now) })
	})
}

// isBeforeFirstTurn reports whether a new host's first turn has gone to another sender, and one has not had a second scrape of a series before that.
func (o *oracle) isBeforeFirstTurn(sender int, series world.Series, at int) bool {
	scrapes := 0
	for _, turn := range o.turns[sender] {
		hasSeries := turn.Act.Succeeds() || turn.Act.Scrapes() && !series.Exposed()
		if hasSeries && turn.T+o.longest/10 <= at {
			scrapes++
		}
	}
	return o.isNewToAll() && len(o.Published) > 0 && at < o.Published[0].T && scrapes < 2
}

// mayBeSlower reports whether a new host's value would still be fresh at a time, by the shortest gap that any sender has shown so far.
// Senders with that interval have sent the same. While only one has been heard, that may be so for each series by itself.
func (o *oracle) mayBeSlower(series world.Series, t int, a world.Answer) bool {
	return o.isNewToAll() && o.everySender(func(sender int) bool {
		isOther := func(d world.Delivery) bool { return d.Sender != sender && d.Now <= a.Now }
		witness := series
		if slices.ContainsFunc(o.Deliveries, isOther) {
			witness = world.Series{Metric: world.Up}
		}
		before := 0
		for _, s := range o.stored[sender][witness] {
			if !o.knows(sender, s, a.Now) {
				continue
			} else if before != 0 && a.At > t+(s.T-before)*3/2 {
				return false
			}
			before = s.T
		}
		return true
	})
}
