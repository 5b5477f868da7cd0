// Package rosterview is one shard's roster as queries see it: who the producers are, which series each has, how far each is
// complete and what is missing, at any published position of the last CutLife.
//
// It decides nothing. Package roster applies the log, and hands each position's changes to a View as an Update (writer.go).
// A server that does not hold the shard has only a View, which a Mirror builds from the same updates, encoded as deltas.
//
// # A completeness report costs what has changed
//
// Thousands of queries a second ask how complete their producers are, and in an incident thousands of those
// are absent. Nearly every batch only raises a seal. Anything else that a producer does is a transition: it falls
// silent, comes back, gets a gap or a new series. At a transition the view describes the producer in an Absentee,
// which every reader shares, and notes the transition in a log. From there:
//
//	index         the producers by their label pairs, so that a selector looks only at those that it may match
//	Scope         the producers that some selectors can match; it follows changes of series
//	sharedScope   one for all the scopes that have the same members; it follows transitions, and keeps the seals in a heap
//	ProducerList  a shared scope's absentees at one position, by ID, less those that the scope does not select
//	Completeness  the report to a query: a producer list for each shard, and the query's window of time
//
// So the twenty panels of a dashboard pay once for a host that falls silent, and nothing while it stays so.
// Most reads are a little behind the newest position, and share what past.go keeps of that.
// Only senders that are later than a request will wait are judged one by one, as that depends on the request.
//
// # What must hold
//
//  1. A Catalog and its absences never change. A healthy producer gets a new one only when a series comes
//     or goes, and so does one that falls silent as a whole.
//  2. Whatever an absentee is made from, and any fall of a seal, is a transition. A completeness report is then the same as if every
//     producer had been looked at, which naive_test.go does.
//  3. A mirror reads as its roster's own view does.
//
// One goroutine publishes, and any may read. All times are Unix milliseconds.
package rosterview
