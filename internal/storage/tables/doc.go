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
// change log. A query at 140 finds that entry, so it cannot use the extent as it is. It evaluates host-7 as of
// position 100 and takes that out of the sum, evaluates it as of 140 and puts that in, and leaves an extent
// for position 140 behind. Sums are exact, so this gives the same bits as starting afresh, which is
// what happens where a value cannot be taken out, as from a maximum.
//
// # What follows
//
//   - A Job is the one way to make extents: new steps, history and repairs alike. A query runs a small one
//     for what it lacks. Work in the background only saves queries from that, so it can be late, shed or
//     skipped, and no answer changes.
//   - An extent from another replica of the same log is as good as our own, and so is one from disk. One
//     replica computes each step, and the others copy it. If that one dies, nothing has to be handed over.
//   - Extents can be stored in any order, by any goroutine. An older one that replaces a newer costs a repair.
//
// # What must hold
//
//  1. Every batch that adds a sample is in the change log before its position is published.
//  2. An extent has no step later than the log's time at its position.
//  3. An extent whose position is before the start of the change log is never used, nor one that read samples which have since been deleted.
//
// The package has no goroutines, disk or network. Its only clock measures what work costs.
package tables
