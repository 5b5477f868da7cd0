# Checkpoints are folders of hard links

> Replaced by [raw-store](raw-store.md). Trimming the log, and how checkpoints were made with the TSDB.

Once the log is trimmed, the sample store is a sample's only home, and Prometheus's TSDB neither syncs its writes nor reports damage.
We made each checkpoint a folder of hard links to the TSDB's files, with their checksums.
What decided it was one flipped bit, after which a plain TSDB opened without an error and with 89 of its 360 samples.

The TSDB and its hard links have since given way to [a store of our own](raw-store.md), which keeps the promises made here.
Trimming the log is as it was.

## The problem

The log cannot be kept for ever, so at some point a shard's TSDB becomes the only home of a sample. Prometheus's TSDB is
not built for that. It does not fsync what it appends, and it treats damage as something to get past: we flipped one bit
a quarter of the way into the WAL of a TSDB with 360 samples, and it opened with no error and 89 of them. A server in
that state would go on certifying its answers as complete.

## Options

**Sync the TSDB in place, and write the sizes of its WAL segments into the checkpoint.** This was the plan. We dropped
it on paper. Compaction deletes segments and blocks that the last checkpoint names, so a crash between a compaction and
the next checkpoint looks just like damage. Compaction is driven by the samples' times, so all three servers do it
within about a minute of each other, and one power cut could have all three discard their copies. It also leaves the TSDB
ahead of the roster after a crash, and needs a second mechanism to send a consistent copy to a peer.

**`DB.Snapshot`.** It writes the whole head out as a block each time, so its cost follows what is in memory and not what
is new. Not measured.

**Hard links** (chosen). A checkpoint is a folder with a link to each block file and log segment, and a manifest of their
sizes and CRCs together with the roster. The TSDB only ever appends to those files or replaces them, so nothing that it
does later can harm the checkpoint. Every start, clean or not, throws the working folder away, verifies the checkpoint,
links it back and cuts the segments to their recorded sizes. So:

- The TSDB is exactly at the roster's position, never ahead, and replay decides just as the first pass did.
- There is one way to start, and every restart exercises it.
- The image for a peer is the checkpoint as it lies on disk. Sending it pauses nothing.

## Measured

One shard of eight at the yardstick: 140,625 series, a sample each 6 s, synthetic counters. A 32-core machine busy with
other work, files in the page cache. `go test ./internal/rawstore -bench .` gives the first three rows.

| | |
| --- | --- |
| ingest pauses for the TSDB's part of a checkpoint | 0.15 ms (encoding the roster is extra, and not measured here) |
| saving two minutes of samples, beside ingest | 29 ms |
| opening half an hour of samples (337 MB of WAL) | 5.1 s |
| of which, verifying | 0.13 s |
| replay with `chunks_head` kept / dropped, three runs each | 2.6-2.7 s / 4.9-5.2 s |
| WAL with snappy: bytes, and CPU to append, a sample | 7.8 B, 330 ns |
| WAL with zstd | 4.5 B, 690 ns |

We keep snappy: CPU is the scarcer. We drop `chunks_head` at every start, although that doubles the replay. Those files
are never synced, and chunks written after the checkpoint would attach themselves to series references that the replay
hands out anew. **This is the weak spot**: the head holds up to three hours, which by extrapolation is 30 s a shard to
replay. Checkpointing a prefix of `chunks_head` is the next thing to try.

## What we found on the way

- A checksum does not cover damage that was there before it was taken. The TSDB's "repair" replaces the segment's file,
  so after opening we check that each segment is still the one we linked.
- Out-of-order samples do survive without their chunks, since replay ignores markers of chunks that it does not have. From
  reading the code, there is one exception: after a compaction that stops half way, a marker can make the replay discard
  samples that reached no block. So a failed compaction forbids further checkpoints, and the shard is reopened.
- A failed fsync is not retried, since a second one may succeed without the data. The shard is reopened then too.
- A fuzz test mixes appends in and out of order, concurrent compactions, checkpoints and crashes, against a set of points.
  Its first 75 runs found nothing. Its crashes copy the folder, so they do not show what a power cut drops.

## Trimming the log

The log is trimmed behind a position only if two stores (one, if there is only one) said in the last 3 s that they have
a checkpoint there. An older word is not enough: its speaker may since have lost its disk. Within that limit the log keeps
what the slowest store needs, for five of our own checkpoints: about ten minutes, or 1.25 GiB a shard. A store that is
further behind, empty or damaged meets a trimmed log, and fetches a peer's checkpoint.

## Limits

- The folder must be on a file system with hard links. Tools that ignore links count a running store's files twice.
- A start verifies the logs and the newest 1 GiB of a shard's blocks, and only the sizes of the rest. Damage there fails
  the queries that meet it. A shard that is reopened after a failure verifies everything.
- No checkpoint is taken during a shard's compaction, so a long one lets the log grow.
- A lone server whose checkpoint is damaged has no peer. It sets the checkpoint aside, refuses queries, and says why.
