// Package format7 is how formats 6 and 7 merged a producer's senders. It is frozen, and only the conversion of a shard runs it.
//
// What a server has published since its last checkpoint is on no disk, and comes back when the log is applied again. If that server
// was killed and then upgraded, today's rules would pick other scrapes than answers have shown. So the records of those formats go
// through their own: each metric of a target has a leading lane, and any other lane's sample waits to see whether the leader
// supplies that scrape. At the conversion record the Splice is encoded, and read like that of any older checkpoint.
//
// Do not fix or share anything here: its faults are part of the past. Delete it, with the roster's tail.go, once format 7 is no longer read.
package format7
