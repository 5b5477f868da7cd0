// Package publish makes one series out of what several senders say about it. It has no clock, disk or network.
//
// # The problem
//
// A pair of Prometheus servers, or two collectors during a move, scrape one target at times of their own. Showing all
// their samples would double every count, and make counters fall that were never reset. Dropping one sender's would
// lose what was acknowledged, and leave a hole when the other dies.
//
// # The rule
//
// Each turn of a target goes to one sender, whole and for good. A target is the series of one job and member, and a turn is one
// scrape of it. Each sender has a lane, which alone says what of its own is whole, late or failing.
//
//  1. The owner's scrape is published once it is whole. A rival's is stored in hidden series, with the label __sender__, and waits.
//  2. If the owner's has failed, is torn or is overdue, a rival's better one takes the turn, and that rival is the owner from then on.
//  3. No rival gets a time of which an answer may have been clean. So a backlog fills only what was named.
//  4. The seal waits at each turn that may yet be published. If that takes too long, the target is named from there.
//  5. A change of hands fakes no reset. A turn that would is withheld, and named.
//  6. The verdict for a time is that of the lane which has the turn. A series that only a rival has is named from its second scrape.
//
// # An example
//
// Both replicas scrape a counter every 10 s, and a owns its target:
//
//	100    a sends 1008    straight into the published series
//	106    b sends 1006    hidden, and waits for a's turn at 110. The seal stays before 106
//	116    b sends 1016    hidden, and waits
//	117.5  a is silent     1006 would pass for a reset, which neither saw. It is withheld, and the hole is named
//	123.5  a is silent     1016 is published, and b is the owner
//
// # The files
//
//	targets.go    which series change hands together, and who contends for them; divide.go parts those that turn out to be several or, by sites.go, to be about several
//	timers.go     the results of senders' rules, which are targets of their own; young.go has those that may be, and edits.go those of a rule that is being changed
//	terms.go      who has had which turns
//	offer.go      rule 1, for each batch
//	turns.go      rule 2. shortfall.go says how bad a scrape is, and waits.go how long another is waited for
//	free.go       rule 3, by the times in ledger.go; beside.go keeps a failed scrape's up
//	hold.go       rule 4; deadline.go ends every hold, and leadins.go names what the seal can no longer wait for
//	seam.go       rule 5, with resets.go; order.go applies it to a whole scrape, restarts.go to quiet counters, and overlaps.go to the series
//	              that fall all the same; leftout.go hides those for as long as that helps, and shelf.go offers a withheld turn again
//	verdict.go    rule 6, with holes.go and firstgaps.go; audit.go names whatever is published otherwise than that assumes
//	classes.go    sorts the series that fare alike, so that those rules judge one of each sort
//	troubles.go   names the series that begin or stop while all senders are in trouble
//	copy.go       publishes a turn that has waited, and ends the series that a new owner lacks
//	history.go    an import's turns. fill.go shows what it has outside those, by comparison.go, aliases.go and strangers.go; see also besidefills.go
//	turnless.go   dated series that have no turns, such as federated ones
//	pushes.go     samples that are of no turn; conflict.go names two sources that write one series
//	resumed.go    the pieces that are on their way at an upgrade
//	schedule.go   whose each published sample is, for readers
//
// # What must hold
//
//  1. Every sample is in its sender's hidden series, or in the published one at a time that the Schedule gives to its sender.
//  2. A published series only grows, but that a value replaces a stale marker which no sender has sent.
//  3. Every turn that some lane has is published once, or its time is named.
//  4. While the owner is punctual, a scrape costs one decision and no read.
//
// All times are Unix milliseconds. A Splice is for one goroutine, and its Schedule for any.
package publish
