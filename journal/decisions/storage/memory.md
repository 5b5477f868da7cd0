# Memory

> Replaced by [memory-bound](memory-bound.md). Where it went, with the TSDB.

Three servers took 20 GiB for an eighth of the fleet, where the aim was 10 to 12.
We packed summaries, shared what hosts have in common, and left less room for garbage.
That came to about 5 GiB a server, of which over half was Prometheus's TSDB, so the next step was to replace it.

**Problem.** The baseline took 20 GiB for three servers at one eighth of the fleet. The aim is twice the peer's, about 10 to 12.
With the TSDB it was not reached, and this is what was tried. [Replacing the TSDB](raw-store.md) then brought three servers to 4.8 GiB.

| change | peak RSS, MiB | |
| --- | --- | --- |
| baseline, Go's default of as much room for garbage as is live | 20,504 | three servers |
| windows (0.39 GB a server more), and 15% of room | 16,350 | three servers; collection was then 24% of the CPU, and 47% on another workload |
| room that follows the rate of garbage, up to 60%; old cells packed; programs shared among hosts | 18,018 | three servers; 0.4 GB less was live in each, but the peak is just after the backfill |
| backfill merges in place | 6,803 | one server; **no better**: 1.45 GB was holes in spans that were still in use |
| backfill's cells from slabs, chunks moved out every 5 s, room up to 35%, free pages returned | 5,136 | one server; holes 0.36 GB |

The lesson was that the live heap was not the peak. A backfill makes millions of small cells among windows and series that stay,
and history at 40 times the live rate piled up a minute's worth of full chunks. Both left holes that no collection can return.

**Packing.** Sixteen old cells become one block, with each group's hash written once: 0.35 GB became 0.2 GB.
**Programs.** Hosts of one kind bind a slice the same way, so a table offers each the last one's: 0.16 GB became 0.04 GB.

## What is left, in one server

| | GB |
| --- | --- |
| the TSDB's head: series, labels, index, open chunks, and a record for each closed chunk | 1.1 to 1.5 |
| the TSDB's chunk files, mapped because backfill and exact queries have read them | 1.5 to 1.7 |
| windows | 0.4 |
| summaries and kept points | 0.3 |
| roster | 0.15 |
| room for garbage, and holes | 0.7 |

The TSDB is over half, and each of three copies needs its own. The mapped files are page cache, which the kernel takes back under
pressure. Unmapping them would lower the figure without freeing anything, and exact queries would map them again, so we do not.

**Next.** Keep raw samples and windows for each shard on two servers of three, with summaries sent to the third. That is the same
work as spreading shards over more servers, which is not built yet.

*It has been since: see [mirrors.md](../replication/mirrors.md).*
