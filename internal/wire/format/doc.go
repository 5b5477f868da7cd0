// Package format lets a fleet be upgraded one process at a time.
//
// One number, the format, stands for every encoding that crosses a process or a restart. A build
// knows two formats, its [Newest] and the one before. The cluster is in one format, and nobody writes
// anything newer. It goes up by one when every server has said that it knows the next, and never down.
//
// # An example
//
// Three servers run a build that knows 2 and 3, and the cluster is in format 3.
//
//	server-0 is upgraded   it knows 3 and 4, and writes 3; it can still go back
//	server-1 is upgraded   likewise
//	a collector is, too    each reply tells it that the cluster is in 3, so it writes 3
//	server-2 is upgraded   all know 4; each server writes that down, and then says so
//	the other collectors   go on writing 3, which the servers read, until their own turn
//
// # What must hold
//
//  1. Nothing in a format is written before every server can read it. [Agree] decides when that is, and
//     [CheckWriter] keeps a collector from putting anything newer into the log.
//  2. A process that meets a format that it does not know stops or refuses, and discards nothing. Above
//     all, a replica never skips a record that its peers can apply: see [ErrNewer].
//
// # Changing an encoding
//
// Raise newest, if the last release already had it, and list the change there. Give the encoding a new
// version, keep the reader for the old one, and write the old one while the cluster's format is older.
// Package batch is the model. Whatever changes how a log is applied needs a new format too. The fault
// suite's upgrade scenarios then run the two formats against each other.
package format
