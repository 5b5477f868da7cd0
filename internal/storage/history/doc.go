// Package history keeps a shard's old days in a bucket, and reads them as if they had stayed.
//
// # The problem
//
// Three replicas of 400 days take six times the disk that one copy in a bucket does. But that copy is then the only one, a request
// for it takes 30 ms, and the bucket may be slow, down or damaged. A shard must stay a pure function of its log all the same,
// so applying the log never reads the bucket.
//
// # An example
//
// A day is older than the local retention. Servers a and b own its shard, and each step is a record of its log (package moved):
//
//	begin      a takes the day. Every replica notes the producers that had left by its end
//	upload     a has written the samples, by metric, and those producers to an object with a new name
//	confirm    b has read all of that back, and it has the same labels, times and bits as b's own replica.
//	           Every replica lists the object, drops its own samples of the day, and lets those producers go
//
// A sample or a deletion for that day in between ends the move, and it is begun again. A sample that comes afterwards stays on the
// servers' disks and is merged into reads, and a deletion is kept beside the list and hides what it has deleted. Both make the
// day move again, to a new object. [Bucket.Sweep] deletes those that nobody has listed for a week.
//
// An object is read by ranges. Each has its checksum in what points to it, and the first two are in the shard's log:
//
//	| samples of each series ... | index pages ... | contents | departures | a description, for people |
//
// The contents say which pages have which metrics and producers, and a page has the labels and places of some hundred series.
// So one host's graph takes three requests a day, and one metric of all hosts takes as few.
//
// # What must hold
//
//  1. No sample leaves a replica's disk before a second replica has found it in the object, to the bit.
//  2. A read has all that the listed objects hold, less what was deleted since, or it is refused and names the days. Once an
//     operator has given up a day, it has all of that which passes its checksums, and the time is named as lost.
//  3. An object never changes, and none is deleted while some cluster's shard lists it or may yet do so.
//  4. Who waits for the bucket holds no slot that a query of recent time needs.
package history
