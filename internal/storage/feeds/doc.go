// Package feeds stands between a shard's raw samples and its summaries. It answers three questions.
//
// # Who feeds a view?
//
// An [Input] is the series that a view selects, and a [Feeder] is one producer's part of them. A new input finds its producers by
// the values of their labels, and from then on each new series finds its inputs. So neither is tried with all of the other.
//
// # What has changed?
//
// Applying a batch only adds an entry to the change log: at this position, this producer added samples between these times.
// [Feeds.Changes] merges the entries between two positions, and [Feeds.Reached] lists the inputs that those producers feed.
//
// # What does a producer add?
//
// A [Task] names some views, their steps and a position. An [Evaluator] goes through it producer by producer, so that each series is
// read once for all views. It takes a collector's partials where it can, else the samples that are kept in memory, else the raw store.
//
// For example, host-7's scrape of 11:59:58 arrives at position 130, and the step 12:00:00 was computed at 100. The changes from 100 to 140
// are {host-7, 11:59:58}. A task with those evaluates only host-7, twice: as of 100 into the sheet Old, and as of 140 into Fresh.
//
// # What must hold
//
//  1. Every batch that adds a sample is in the change log, and its series are observed, before its position is published.
//  2. Feeders and Reached leave out nothing of any position that was published before the call.
//
// The package has no goroutines, disk or network. Its only clock measures what work costs.
package feeds
