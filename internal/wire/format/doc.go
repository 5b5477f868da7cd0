// Package format numbers all that Vouch's processes exchange and keep.
//
// One number, the format, stands for every encoding that crosses a process or a restart, and for the rules by
// which a shard applies its log. A build writes one format, [Current], and has one set of rules. It reads older
// formats, so that stored data opens and collectors can be upgraded at any pace.
//
// # An example
//
// Three servers and their collectors run a build of format 7.
//
//	server-0 is upgraded   it finds older servers running, so it waits, and leaves its folder as it is
//	the other two are      all three mark their folders as format 8, which the old build refuses from then on
//	each shard             is converted by one replica, and the other two copy that (see package store)
//	the collectors         go on writing format 7, which the servers read, until their own turn
//
// # What must hold
//
//  1. Servers of different formats never share a log: the greeting in package mesh keeps them apart.
//  2. A process that meets a format that it does not know stops or refuses, and discards nothing. Above
//     all, a replica never skips a record that its peers can apply: see [ErrNewer].
//
// # Changing an encoding, or a shard's rules
//
// Raise Current, if the last release already had it. Give the encoding a new version, and keep the reader for the old
// one. Add what the last release wrote to the fixtures in tools/upgrades.
package format
