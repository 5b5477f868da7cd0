# Backup and restore

> Current. Backup and restore.

A checkpoint is full of positions in its log, and the log of a new cluster starts again at 1.
A backup is the checkpoints that servers already send each other, and a restored log simply starts at the backup's position.
No number decided it, but that takes changes to 4 methods where the alternative rewrites 3 formats, and five servers restored 58 MiB in 2.9 s.

A backup is the images that peers already send each other, one for each shard, with snapshots of the plan's and the rules' streams.
To cover all that was acknowledged, the holder appends a barrier and takes a checkpoint behind it. Shards are not cut at one moment,
and need not be: a producer lives in one. The alerts go first, so that the samples behind their decisions are there.

**The problem.** A checkpoint holds positions of its log, in many places: when each series came, the last revision, the basis of an edit.
A new log starts at 1. Only the last of these was built:

| option | what is wrong with it |
| --- | --- |
| replay the samples through the write path | They are older than `--max-late`, epochs and alerts are lost, and it is as slow as ingest. |
| rewrite the positions to 0 | Three formats to rewrite. Worse, a server with an empty disk would read the log from 1, find nothing trimmed, and answer without the history. |
| NATS's `FirstSeq` | The guard, the census and mending all reason about NATS's numbers, and were tested from 1. |
| **add a base to each stream's positions, at the edge of `shardlog`** | Four methods add or subtract it. It lives in the stream's settings, so joiners learn it. |

The log then looks trimmed up to the backup. Every part already knows what to do about that, and a restore has no state of its own
to go wrong: it can be killed and repeated, and the layout picks each server's shards, whatever their number.

**What the first version hid.** Samples acknowledged between the backup and the disaster are gone, and their collectors have forgotten them.
Once a collector was back, that time was certified complete. The collector cannot report it: after two minutes it opens a new epoch and never
sees a `Gap`. So the first record after a backup gives every producer a gap, as a spool that overflowed would. That also withholds the time
of a planned move in which nothing was lost, which errs on the right side.

**Run by hand**, once, on a machine with a load of over 100 on 32 cores, before the gaps were added: three servers, 20 simulated hosts and 8 million
random samples. The server that was being asked was killed in the middle, and the backup of 58.3 MiB ended after 4.4 s. Five servers were killed as they began to
restore it, and then answered 2.9 s after their second start. Four queries, exact and from summaries, gave the same bytes as before, and again after a sixth
server had joined and one was drained. `tools/e2e` goes from four servers, one dead, to one and back to four, under pushes that are then sent again.

Not measured: a backup of gigabytes, and what it costs the queries meanwhile. Not built: incremental backups, and resuming within a piece.
