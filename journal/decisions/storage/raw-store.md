# A raw store of our own

> Current. The store that replaced Prometheus's TSDB.

Prometheus's TSDB took over half of a server's memory, and repeated work that our own log had already done.
We wrote a store that keeps samples by host, and shares labels between hosts of one kind.
A server's peak memory fell from about 5,400 MiB to 1,670, and a sample on disk from 9 bytes to 1.

## The problem

At the yardstick one server took 5.3 to 5.6 GiB, and over half was Prometheus's TSDB: its head, with about ten pointers a series, and its
mapped chunk files ([memory.md](memory.md)). Its WAL repeated our own log, so an hour took 6.5 GB of disk. It was also so slow to read that each
server kept a second copy of the recent samples, the *windows* ([evaluating.md](../summaries/evaluating.md)).

The TSDB does work that a shard has already done. The log is a WAL. The roster settles duplicates. And a shard knows what the TSDB cannot:
series come by the host, at one time, and hosts are alike.

## What we built

| | |
| --- | --- |
| **bundle** | Up to 64 series of one producer, which are stored and read together. A producer of 200,000 series is just more bundles. |
| **catalog** | A series is its producer's common labels plus a *shape*, which hosts share. It costs about 40 bytes and no pointer. A selector is tested once for each producer and each shape. |
| **head** | Floats as they came, 8 bytes each, in slabs. A scrape is one record for each bundle. It is written out at a checkpoint or when full, so a checkpoint's pause is a swap and a copy of the catalog: 2 ms. |
| **segment** | An immutable, synced file, by bundle and then by series. One or two preads give any series of a bundle, and every byte read has a checksum. Neighbours are merged in the background. |
| **chunk** | Differences of decimal digits, bit-packed in sixteens. Other floats are packed by their bits, and histograms by Prometheus's `chunkenc`. |

A late sample needs no path of its own: it goes into the head like any other, and a read sorts a series only if it met one out of order. A checkpoint
is a manifest that lists segments, so opening replays nothing.

## Measured

The yardstick, with one server unless it says otherwise. **The machine had a load of 50 to 110 on its 32 cores throughout**, so memory and disk
can be trusted, CPU roughly, and the p99 not at all. No run had a wrong answer or lost a sample.

| | peak RSS, MiB | cores | disk, MB | dashboard p99, ms | plan ready, s |
| --- | --- | --- | --- | --- | --- |
| the TSDB and windows (`abe14f3`), two runs | 5,490, 5,329 | 1.59, 1.62 | 6,528, 6,505 | 37, 28 | 31, 29 |
| segments and windows (about `87ed6ec`) | 2,524 | 1.30 | | 22 | 33 |
| segments alone (about `eba5d5f`) | 1,837 | 1.28 | 759 | 29 | 35 |
| the same at `412a4b3`, with others' changes | 1,670 | 1.37 | 711 | 26 | 25 |
| that, with three servers | 4,916 | 2.92 | | 30 | 36 |

| the second run against `412a4b3` | TSDB | segments |
| --- | --- | --- |
| bytes a sample on disk | 9 | 1 |
| objects in the heap | 20.9 million | 3.7 million |
| live heap | 2.2 GB | 0.95 GB |
| cores for appending | 0.24 | 0.015, and 0.02 for checkpoints |
| cores for reading each step's samples | 0.09, from windows | 0.14 |
| core-seconds to take in the hour of history | 776 | 175 |
| core-seconds of the backfill | 249 | 193, of which 3% is reading |
| peak RSS during the backfill, MiB | 5,473 | 2,117 |

The segments are read through the page cache, which RSS does not count as it did the mapped files. That is at most the 0.7 GB on disk.

One shard's hour, with `go test ./internal/rawstore -bench .`, which keeps both stores. Two runs:

| selecting and iterating, ms | TSDB | segments |
| --- | --- | --- |
| 25 series of 125 hosts, an hour | 71, 59 | 23, 20 |
| the same, 5 minutes | 22, 17 | 5.3, 3.8 |
| 5 series of 13 hosts, 30 minutes | 0.84, 0.70 | 0.41, 0.31 |
| all of one host, an hour | 3.7, 3.6 | 1.5, 1.2 |
| one series of 125 hosts, 5 minutes | 0.83, 0.63 | 0.67, 0.57 |
| **one series of 125 hosts, an hour** | 2.2, 1.6 | **2.4, 2.1** |
| **one metric among a producer's 200,000 series** | 0.14, 0.11 | **0.15, 0.17** |

Where one series is wanted from each bundle, a third of the time is preads. Opening half an hour of samples takes 0.05 s; the TSDB took 5.1 s.

**We keep segments, without windows.** The TSDB is in `87ed6ec^`, and the windows are in `eba5d5f^`.

## Options that we did not build

- **Prometheus's blocks for old data.** A second way to read, with merging between the two, and their index mapped. Our own merge is the code that
  writes a head, given other sources. In 20 simulated days of three series it kept at most 33 segments, and wrote each sample 5.5 times.
- **Timestamps shared by a producer's series.** An evenly spaced chunk has no column of times at all, so there was nothing left to share. With jitter,
  each series pays for its own; we have not measured a real fleet's.
- **Labels in each segment**, as blocks have. Old series would then cost no memory, but each query would match labels again in each segment.

## What we found on the way

- **Wrong guess: that nobody sees a histogram's hint of "no reset".** We dropped it, since the engine finds resets itself, and Prometheus's own suite failed
  in nine places. It is now worked out as a series is read. That brought a trap: a cut may hide the late sample that the hint speaks of, and `resets` then
  gave 0 for 1. The mask takes the hint back, and a test holds it.
- **A size on disk bounds no memory.** A constant takes about a bit a sample, and 16 bytes when read. So merges and queries count decoded bytes.
- **A missing manifest looked like a new folder**, whose segments would have been swept away in silence. A folder now gets an empty manifest first.

## Retention

Whole segments go, by age or by size, and a merge spans at most a day, a tenth of the retention (but an hour if that is less) and an eighth of the size. The newest two hours are
never dropped for size, since each step reads them. The *horizon* moves 20 s before the samples go, so that servers that only mirror a shard have heard.
An answer that reads from before any shard's horizon carries a warning, whether it came from raw samples or from summaries, which are built from them.

## How it is tested

`FuzzSameAsPrometheus` gives the same scrapes, history and late samples to both stores, among merges, checkpoints and restarts that spoil every file
that the manifest does not list. It compares every bit, and label lists. About 400 seeds found no difference. Each decoder was fuzzed for a minute or more,
except Prometheus's for histograms, which allocates what its input says and has only the checksum before it. No test drops a real unsynced write.
The fault scenarios `flip`, `full-disk`, `old-disk`, `wipe-trimmed`, `second-failure`, `kill-all` and `cardinality` pass unchanged.

## Limits

- The catalog had every series within retention in memory, until [cold indexes](long-windows.md#names-and-indexes-on-disk).
- A series is listed for any time between its first sample and its last, gaps included.
- One series is read whole, and over 512 MiB of it, about 33 million floats, fails the query.
- Damage cost a whole replica, until [scrubbing](scrubbing.md).
- A batch with old samples made the whole shard wait for a cold disk, until [they were read beforehand](long-windows.md).
- Folders of the TSDB's format are refused, not converted.
- Rules do not heed the warning about retention.
