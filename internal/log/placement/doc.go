// Package placement says who the log's members are, which of them own each stream, and which replica should move
// next. It only decides: it has no clock, disk or network. journal/decisions/replication/membership.md and journal/decisions/replication/zones.md have the reasons.
//
// A Map is committed to a log of its own, and each stream's leader then makes its Raft group follow. One member
// calls Advance several times a second, with the Health that it sees. Say that c1 is drained:
//
//	owners a1 b1 c1
//	owners a1 b1 c2, from c1 to c2    not to a2, though that is emptier: zone a has a replica
//	owners a1 b1 c2                   c2's replica is whole
//
// # What must hold
//
//  1. One replica of a stream moves at a time, and only while those that stay are whole.
//  2. A move never crowds a zone while there is another that the stream could use. It waits for that one.
//  3. Planning ends: each move empties a member, spreads a stream over more zones, or evens out two members.
package placement
