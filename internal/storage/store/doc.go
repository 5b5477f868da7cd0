// Package store gives this server every shard: a replica of those that it owns, and a mirror of the others. It gives
// the pure core in package shard its log, disk, clock and peers.
//
// # The problem
//
// Any server may answer a query, from its own replicas and without asking the others, which is what makes a dashboard fast.
// But a replica follows the log at its own pace. If a late sample were acknowledged while some server had yet to apply it,
// that server could certify an answer that lacks a saved sample. And a server that is cut off cannot know how far behind it is.
//
// So a server answers only while it holds a lease, which it earns by appending a tick to the shard's log and applying
// everything up to it. In return, a batch that could change an answer is not acknowledged until each lease holder has
// applied it, has promised that its queries will wait for it, or has lost its lease.
//
// # An example
//
// Each replica has a writer, which gathers submitted batches into log records, and a follower, which applies the log,
// whoever wrote it. Servers a, b and c own a shard, and a gateway gives a some samples that are two minutes late:
//
//	a's writer     appends them in a record, which is synced on two servers and gets position 70
//	a's follower   applies and publishes 70. The verdict is "accepted", but the batch is a revision
//	b's follower   publishes 70, and tells the others
//	c              is frozen, and says nothing. It last earned a lease at position 66
//	a              waits until that lease must have run out, and only then acknowledges
//	c              wakes without a lease, and answers nothing until it has applied a new tick, which is after 70
//
// Samples that are on time lie after the watermark, where no answer has a point, so their acknowledgement waits for nobody.
// A mirror earns its lease in the same way, from some replica's feed.
//
// Now and then a checkpointer saves the replica, so that the log before it can be trimmed. A replica that is behind the
// start of the log, is damaged, or is new here, fetches a peer's checkpoint. Beside all this, a summarizer keeps the
// replica's summaries ahead of the queries.
//
// # What must hold
//
//  1. A verdict comes only from applying a record, and is given only when every server that may
//     answer queries has published or promised what it depends on (see package lease).
//  2. A lease comes only from publishing a tick of this server's, and all that the server has reported.
//  3. The log is trimmed only behind positions that two stores have lately said are checkpointed.
//  4. After any error, a shard is reopened from its checkpoint, or from a peer's.
//  5. A replica is deleted only when all who should hold the shard have all of it.
//  6. Nothing from another history of the log is opened, fetched or heard (see history.go).
//  7. All replicas go on from one replica's conversion of an older format (see convert.go).
package store
