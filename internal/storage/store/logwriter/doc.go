// Package logwriter puts one server's batches and ticks into one shard's log.
//
// # The problem
//
// Nothing overtakes anything in a log. A backlog that got in whole would hold up every host's next samples, and
// the ticks on which all leases rest. So batches wait here, where they can still be put in order or turned away.
//
//	writequeue.go   orders them: those within their host's usual share first, and then the lightest hosts'
//	backlog.go      lets only a few collectors at a time bring their backlogs
//	window.go       bounds the over-quota data that is in the log and not yet applied
//	turnedaway.go   lists for each tick the producers that were kept waiting, so that their silence pages nobody
//	groupcommit.go  has all shards append at the same moments, so that they share a sync. Eager batches wait for none
//	writer.go       makes the records, and hands each its verdicts once the store has applied it
//
// All times are readings of package uptime.
package logwriter
