# Plan sets and learning over one stream

> Current. Plan sets and learning over one stream.

A version of the plan must mean the same on every server, though any of them may be asked to change it.
Every change is a record in one replicated log, from which each server works out the same plan, so no planner has to be elected.
The alternatives were not built, and a set of 50,000 queries is one record of 37 kB that takes 1.1 s to apply.

## The problem

An answer names one plan version, so a version has to mean the same on every server, through restarts and empty
disks. Any server may take a `PUT`, and each sees only its part of the queries. Except where there are figures, the
alternatives below were reasoned about, not built.

## One state machine, no leader

Every change is a record in the `control` stream, and the state is a pure function of the records and their log
times. The version rises when the set of distinct queries changes, so putting the same dashboards again rolls out
nothing. An elected planner would have needed a lease and a handover, for nothing that the log's order does not give.

Records are JSON under zstd. A set of 50,000 generated queries, very much alike, is a record of 37 kB, and `Put`
took 1.1 s for it, with validation and building the plan.

## A late copy must not undo a later edit

The log drops repeated appends for two minutes. That does nothing about an append that its writer gave up on, and
that lands for the first time after the client's next `PUT`. Remembering edit IDs fails the same way. So an edit
carries the position that its writer had applied, and is void if its set has been written since. A writer that meets its
own edit void tries again from the newer position, which is safe because every other copy of it is void too.
Deleted sets need no tombstones: one position, that of the last delete, stands for all of them.
`TestNodesAgreeThroughRacesRetriesAndTrims` follows each append with a copy of a random earlier one.

## Snapshots are records

After 2,000 records or 16 MiB, a node writes its state into the stream in parts of 1 MiB, and 10 s later trims up to
the position that the state was taken at. Nothing is kept on disk beside the log. A node that finds its next record
trimmed loads the first whole snapshot from which it can carry on. Nodes may do all this at once, or die half way.

## Learning

Clients spread their refreshes over the servers, and a cluster-wide count would put every one-off query into the log.
So each node decides alone: a key seen twice, 2 s to 3 minutes apart (twice its step if that is longer, up to 10
minutes), is proposed within 2 s, unless the plan covers it already.

`Saw` keeps hashes in 64 striped pairs of maps, young and old: at most 524,288 keys. A direct-mapped table would be
smaller, but two recurring keys in one slot would evict each other for ever, and neither be learned.

| `BenchmarkSaw`, one goroutine | time | allocated |
| --- | --- | --- |
| 50,000 recurring keys | 113-115 ns | 0 |
| a flood of one-off keys, with a new map for each generation | 510-537 ns | 190 B |
| the same, clearing and reusing the old map | 484-503 ns | 41 B, averaging the maps' first growth |

Ranges are rounded up, by at most an eighth or a minute, so that one which wobbles does not make versions. A renewal
holds only hashes, is written at most every 2 minutes for a key, and makes no version. Expiry runs on log time, in
sweeps a minute apart, 8 to 12 minutes after the last use.

## Weak points

- With 50,000 queries learned, new ones wait for others to expire. Nothing is evicted for them.
- A learned range never shrinks while its key is in use.
- When a set is deleted, its queries leave the plan, and those still in use are learned at their next refresh. Their
  history has to be backfilled again.
- A flood of more than 262,144 distinct keys between two refreshes, on one node, can keep a query from being learned.
