// Package tables keeps one shard's summaries, without ever holding up the shard's log.
//
// # The problem
//
// A summary is only worth having if it is exactly what the raw samples would give. The easy way to
// ensure that is to update it while each batch is applied, but then every new dashboard slows every
// acknowledgement, and every replica does all the work. Here summaries are a cache instead, which
// knows when it is out of date.
//
// # How it works
//
// A table is one view's summaries: a list of extents. An extent is some steps, together with the log position
// as of which they were computed, and states a fact that stays true for good:
//
//	at this position, the view's definition over all saved samples gave these values at these steps.
//
// Applying a batch only adds an entry to the change log: at this position, this producer added samples
// between these times. An extent also holds at another position, unless the change log has an entry between
// the two from a producer that feeds the view, with a time that one of the extent's steps reads.
//
// # An example
//
// The view is sum(rate(x[1m])), every 15 s. At position 100 the step 12:00:00 is computed, while host-7
// is late. At 130 host-7's scrape of 11:59:58 arrives, and is acknowledged as soon as it is in the
// change log. A query at 135 sees that revision in the roster, and waits. A round at 140 finds the entry, and the tables that
// host-7 feeds. For all of them at once it evaluates host-7 as of position 100 and takes that out of the sum, evaluates it
// as of 140 and puts that in. Sums are exact, so this gives the same bits as starting afresh, which is what happens where
// a value cannot be taken out, as from a maximum. Position 140 is now served, and the query cuts there.
//
// # What follows
//
//   - One replica, the writer, computes. It has four kinds of Work: NewSteps, a Round of repairs, the little that waiting
//     readers have Wanted, and History. A Job is the one way to make extents for any of them.
//   - A Read computes nothing. If it cannot have its steps, it says whether they are worth waiting for.
//   - An extent from another replica of the same log is as good as our own, and so is one from disk. The writer streams
//     its extents to the others. If it dies, nothing has to be handed over.
//   - Extents can be stored in any order, by any goroutine. At each step the later position wins, and the other stays readable for a while.
//   - No answer depends on who is the writer, or on what it says is served. Each Read checks each extent against the change log.
//
// # What must hold
//
//  1. Every batch that adds a sample is in the change log before its position is published.
//  2. An extent has no step later than the log's time at its position.
//  3. An extent whose position is before the start of the change log is never used, nor one that read samples which have since been deleted.
//
// The package has no goroutines, disk or network. Its only clock measures what work costs.
package tables
