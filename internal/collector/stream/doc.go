// Package stream turns scraped samples into each producer's sequence of sealed batches, and delivers it.
//
// # The problem
//
// A seal is a promise that the cluster has all of a producer's samples up to a time, and answers are certified on it. The
// collector has to keep that promise while scrapes are slow, acknowledgements are lost, servers are away, its disk fills, and
// it is restarted itself. And it must not have a different remedy for each of those.
//
// # An example
//
// A stream is one goroutine around a [Sequencer], which has three parts. The window holds recent samples and cuts batches,
// the planner knows which partials go with them, and the outbox decides what to send next.
//
//	12:00:00  batch 7 of epoch 3 has the last scrape, and is sealed to 12:00:00. It is acknowledged
//	12:00:05  batch 8 gets no reply, and is sent again. The shard knows it by its number
//	12:00:20  the servers are still away, so the waiting batches are copied to the spool
//	12:01:00  the collector is restarted, and no longer knows its numbers. It opens epoch 4, and sends the spool as plain samples
//	12:01:02  only now does it seal again, and says which times it has lost
//
// That is the one remedy: whenever the sequence cannot go on, the epoch is abandoned and a new one opened.
//
// # What must hold
//
//  1. No seal passes the timestamp of a scrape that is due or in flight, or of a sample that has yet to be sent, unless its loss is reported.
//  2. No sequence number is used twice, in any epoch.
//  3. A batch is forgotten only once it is acknowledged, or reported as lost.
//  4. Partials only save the servers work. A batch without them gives the same answers.
package stream
