// Package slabs keeps one shard's summaries, without ever holding up the shard's log.
//
// # The problem
//
// A summary is only worth having if it is exactly what the raw samples would give. The easy way to ensure that is to update it
// while each batch is applied, but then every new dashboard slows every acknowledgement, and every replica does all the work.
// Here summaries are a cache instead, which knows when it is out of date. A shard has tens of thousands of views, so
// knowing that must cost nothing for the views that no late sample has reached.
//
// # How it works
//
// A slab is the cells of many views, as bytes, with the log position as of which they were computed. It states a fact that stays true for good:
//
//	at this position, these views over all saved samples gave these values at these steps.
//
// One replica, the writer, computes slabs, and streams the same bytes to the others. They go to disk in that form too. Every replica
// installs a slab alike, by giving each of its views an extent that points into it. After a minute or so, a view's steps are
// joined into longer blocks, and the slab is freed. After some minutes more, those blocks leave memory for a shelf.
//
// The shard has one checked position, and every extent holds from its own position up to that one, unless it is pinned.
// A sweep moves the checked position on. It asks package feeds which producers have added samples meanwhile for steps
// that are stored, and looks only at the views that they feed. It pins the steps that read those samples, at the last position at which they held.
//
// # An example
//
// The view is sum(rate(x[1m])), every 15 s. At position 100 the step 12:00:00 is computed, while host-7 is late. At 130
// host-7's scrape of 11:59:58 arrives, and is acknowledged. A query at 135 sees that revision in the roster, and waits.
// A round at 140 sweeps on from 120, and pins the step there, in all the views that host-7 feeds. It evaluates host-7 as of 120 and
// takes that out of their cells, evaluates it as of 140 and puts that in. Sums are exact, so this gives the same bits as starting afresh,
// which is what happens where a value cannot be taken out, as from a maximum. Position 140 is now served, and the query cuts there.
//
// # What follows
//
//   - The writer has four kinds of Work: NewSteps, a Round of repairs, the few missing steps that readers have Wanted, and History.
//     A Job is the one way to make slabs for any of them, on as many cores as it can use.
//   - A Read locks only its own view, and mends a copy of the steps that are stale. If it cannot have its steps, it says whether they are worth waiting for.
//   - A view that no plan has is held by the writer alone, which has it built for its readers, and then gives it HeldSteps and a HeldRound.
//   - A slab from another replica of the same log is as good as our own, and so is one from disk. If the writer dies, nothing has to be handed over.
//   - Slabs can be installed in any order. At each step the later position wins, and the other stays readable for a while.
//   - No answer depends on who is the writer, or on what it says is served. Each replica makes its own sweeps, and
//     a Read at a position that no sweep has covered asks the change log.
//
// # What must hold
//
//  1. An extent that is not pinned holds at every position from its own to the checked one.
//  2. An extent has no step later than the log's time at its position.
//  3. An extent is never used where the change log cannot vouch for it, nor if it read samples which have since been deleted.
//
// The package has no network, and no disk but the shelf that it is given, and only Job.Run and Build start goroutines.
package slabs
