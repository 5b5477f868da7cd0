// Package format numbers all that Vouch's processes exchange and keep.
//
// One number, the format, stands for every encoding that crosses a process or a restart, and for the rules by
// which the logs are applied. A build serves in two formats at most, [OldestLive] and [Current]. It reads older
// ones, so that stored data opens and collectors can be upgraded at any pace.
//
// # An example
//
// Three servers run a release that knows format 8. The next knows 8 and 9.
//
//	each is upgraded        it goes on writing format 8, by the rules of 8, so the old release can take its place again
//	the operator finalizes  one server consents, by marking its folder as format 9, which the old release refuses
//	the others hear that    and consent too
//	all have consented      each server that sees so writes format 9, as does each that hears of one which does
//	each log                goes by the rules of 9 from its first record of that format, and its checkpoints say so
//
// A cluster in a format before OldestLive is converted instead, after a restart of all servers (see package store). It has no
// release to go back to, so it goes straight to Current, once a majority has such data. A new cluster begins there.
//
// # What must hold
//
//  1. No server writes a format before every member that has served in an earlier live one has consented, and a consent is never withdrawn.
//  2. The rules for a record depend on its log alone, and never on what the server that applies it has heard.
//  3. A process that meets a format, a record or a flag that it does not know stops or refuses, and discards
//     nothing. Above all, a replica never skips a record that its peers can apply: see [ErrNewer].
//
// # Changing an encoding, or a log's rules
//
// If the last release had Current, set OldestLive to that, raise Current, and delete the old gates. A gate is a constant here
// that names one change, with Current as its value. An encoding compares it with [InUse], and keeps the reader for the old
// one. A rule compares it with the format of its shard, plan or ledger. Collectors write OldestLive, so their encodings
// change a release after servers can read them.
//
// Add what the last release wrote to the fixtures in tools/upgrades, and its logs to those in internal/storage/store/testdata.
package format
