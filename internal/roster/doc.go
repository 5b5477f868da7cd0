// Package roster knows, for one shard, who the producers are, which series each has, how far each is
// complete, and what is missing. It is a pure function of the shard's log.
//
// # The problem
//
// A sum that lacks a host looks just like a sum that has fallen. So before a query is answered, somebody
// must know which samples ought to be there. Collectors say so, by sealing. Remote write says nothing:
// one host's series come through several queues of a sender, or through two senders, and any of them can
// stall alone. Nor does a stale marker always mean that a series has ended, since a failed scrape leaves them too.
//
// # The way of a batch
//
// Each sender of a producer has a lane, which judges from that sender's samples alone what is due and what is missing.
//
//	lookahead.go  asks for the memory that a record's batches will need
//	admit.go      checks a collector's epoch and sequence, and leads through the rest
//	gather.go     keeps the pieces of a scrape until it is whole
//	steady.go     takes the samples that only carry their series on, by a short way
//	intake.go     applies the limits, and gives new series their columns
//	doubt.go      drops what the sender has sent before
//	imports.go    refuses what would double another import
//	save.go       stores the samples: with one sender straight in the published series, with several as package publish decides
//	lane          learns from them, and package scrapes says what its stale markers mean
//	verdict.go    adds the lanes up to what answers must name
//	seal.go       and to how far queries need not wait
//	putoff.go     spares a piece those two passes over its producer, and a backlog most of them
//
// A producer is live while any of its lanes is, and its seal is the least of those whose samples may yet be shown. What a record has done is told as evidence.Effects.
//
// # Whatever is missing is an Absence
//
// An Absence is a set of series, a span of time and a Cause. One is closed when its series resumes or ends, shrinks when the
// samples turn up from any sender, and is otherwise kept for as long as samples are.
//
// A series that a limit refuses is in no catalog and has no interval, so refused.go has a rule that needs none.
//
// A query names the absences that its selectors and windows touch. Only the steps inside one count against
// coverage, and only the first Limits.Down of them.
//
// # What must hold
//
//  1. Replicas at one position have the same roster. The only clock is the log's.
//  2. Summaries may hold a producer up to Producer.Settled. A value at or before a watermark changes only
//     by a Revision, or for a slow sender that a request chose not to wait for, which Completeness.Unsummarized
//     sends to raw samples. The acks of both wait for every query node. So do those of a deletion, which View.Deleted reports,
//     and of any producer that has an absence, since a certificate that names it gives its newest sample.
//  3. No sample that was due is missing under a seal, unless an absence covers it. Merging absences, and
//     keeping only the common labels of series that are forgotten, only ever covers more.
//  4. The time in which the log was away, or senders were turned away, is held against nobody.
//
// One goroutine changes a roster and publishes it at log positions. Queries read only what it has published,
// which is package rosterview. All times are Unix milliseconds.
package roster
