// Package shard applies one shard's log to its roster and its raw samples. It has no clock, disk or network of its own.
//
// # The problem
//
// Three replicas must hold the same samples, and give the same verdict on each batch, though senders repeat batches whose
// acknowledgements were lost, and any server may have put them in the log. And a query must see one state of the shard
// while batches keep coming. Both follow from one rule: a shard is a pure function of its log. Even the time and the
// limits that it goes by are in the log's records.
//
// # An example
//
// One goroutine calls [Shard.Begin] for each record, [Shard.Admit] for each batch in it, and then [Shard.Publish]:
//
//	position  record                                 what every replica does
//	41        h7's batch 5, sealed to 12:00:15       saves the samples, raises h7's seal, and accepts
//	42        the same batch, by another server      knows it by its number, saves nothing, and acknowledges again
//	43        a tick at 12:00:45                     declares h7 absent, as it is overdue
//	44        a push with h9's sample of 11:58:00    looks whether that is saved already, and saves it if not
//
// The sample at 44 may change an answer that was given at 43. So it is a revision, and Admit says that its verdict must
// wait until every server that may answer queries has published 44. A query that began at 43 goes on reading as of 43:
// [Shard.At] hides the samples that came later. The raw store keeps no versions for that. The roster knows which
// times each producer has filled since.
//
// Applying a batch does no work on summaries. It only tells the shard's feeds which producer and times have changed, so
// saving and acknowledging take the same time whatever is being asked.
//
// # What must hold
//
//  1. Replicas at one position have the same roster and samples, and gave the same verdicts. Each applies the retention in
//     its own time. That may change what it has, or refuses as a second value, from before its horizon, but never its roster.
//  2. A series has at most one sample for a timestamp, however often it is sent.
//  3. Readers see only published positions, and a position never changes once it is published.
//  4. A checkpoint and the log after it give the same shard as the whole log does.
//  5. After an error from a method that changes it, a shard is spoiled, and must be restored from its checkpoint.
package shard
