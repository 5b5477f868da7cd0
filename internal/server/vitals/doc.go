// Package vitals decides whether a server is so much slower than its peers that it should hand over what it leads.
// It has no clock, disk or network. journal/decisions/replication/slow-and-dead.md has the reasons.
//
// Each server times its own disk, processor and link in a [Window] each, and tells the others in its heartbeats.
// Once a second, its [Judge] compares:
//
//	         disk    processor  link
//	own      800 ms  1 ms       1 ms     slow: disk
//	peers    3 ms    1 ms       1 ms
//
// # What must hold
//
//  1. A server is slow only beside most of the others. If all are slow, nobody is.
//  2. One stall, however long, is no slowness.
//  3. A server that is well only while it has nothing to do is tried less and less often.
package vitals
