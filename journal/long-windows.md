# Long windows from stored aggregates

Each step of `rate(x[10d])` decoded ten days of samples, so two weeks of 400 hosts took every core that three servers had. Segments now keep small
aggregates beside their chunks, and samples are decoded only where a window's edge falls, with the same bits as before. The same workload takes 0.86
cores, not 7.8, and its dashboard p99 is 12 ms, not 18 s.

## How it works

[Package `window`](../internal/promql/window/doc.go) explains panes and aggregates. The store has three levels:

| level | stands for | lies |
| --- | --- | --- |
| synopsis | a series in a segment: up to a day | with those of its bundle, so one read gives 64 |
| block | 1,024 floats or 256 histograms | around its chunks |
| chunk | 128 samples | a rising counter's values are found without unpacking the rest |

A late sample needs no upkeep. Segments are merged by time as they are read, and an aggregate is taken apart only where another segment's sample,
a window's edge, or a sample that a cut hides falls inside it. Aggregates add 0.04 bytes to a sample.

That alone would leave a step of `[30d]` visiting some forty segments. So for summaries the store also keeps a **memo** for each bundle and window: the
next half hour of samples at the window's start, still encoded, and the aggregates of the rest. A step then reads only what is new. A sample that comes under a
memo spoils it. Memos take at most about 64 MiB a shard; beyond that, steps go without and are several times dearer.

## The same bits

- **`rate` is still Prometheus's, bit for bit.** We first meant to keep an exact sum of the values before each reset. But Prometheus rounds at each one, and resets
  are rare, so an aggregate for `rate` simply never spans one. For histograms, Prometheus's own function is given the samples around the resets.
- **Sums, means and variances over time are now rounded once**, everywhere, since no aggregate could reproduce Kahan summation. Prometheus's suite has one case
  that differs: it expects 0, and says in a comment that -44.848083237000004, which we give, would be correct.
- `read=samples` ignores all stored aggregates. `vouch verify` and the canary use it.

`FuzzLongWindowsAreAsFromSamples` holds the exact path to Prometheus's engine, and its sums to big numbers, and summaries to a frame that has every sample. It has four days of
resets, gaps, stale markers, hostile floats, changes of schema and late samples at every depth, among checkpoints, merges, restarts and old cuts. About
200 seeds found no difference. It fails when memos are not spoiled.

Seed 162 failed once under `-fuzz`, at a load of 320 on 32 cores, with no message kept, and passed 151 reruns. The likely cause is Go's fuzzer, which kills a worker without a message when one input takes 10 s: this one takes 0.7 s.
The test has one other clock, the 500 ms that `partial` gives the engine, twice, and the slowest of this seed's 121 evaluations takes 9 ms. Either gives an error and not a wrong value. Merges run in the test's own goroutine.

## Measured

**The machine had a load of 60 to 190 on its 32 cores**, so these are rough, and the columns ran at different moments. `weeks.yaml`, once each:

| | `50974e4`, on 8 cores | VictoriaMetrics 1.151, one copy | first try, three servers | `5a2eee0`, three servers | against VictoriaMetrics, and the aim |
| --- | --- | --- | --- | --- | --- |
| cores | 7.8 | 0.59 | 0.75 | 0.86 | **1.5, for 1.0** |
| dashboard p99 | 18 s, 25% failed | 150 ms | 100 ms | 12 ms | 0.08, for 0.25 |
| zoom out, p50 | 3.2 s, 74% refused | 66 ms | 125 ms | 119 ms | **1.8, for 1.0** |
| zoom out, worst | 16 s | 1,330 ms | 963 ms | 563 ms | 0.4, for 1.0 |
| ack p99 | 36 s | 20 ms, unsynced | 65 ms | 31 ms | for 250 ms |
| peak RSS, MiB | | 2,544 | 2,365 | 1,391 | |
| loading the history | | 483 s | 632 s | 697 s | |

No query of ours failed, and all 1,000 that were checked in each run were right. Loading was bound by round trips: no process used a whole core.
The first try had 100 ms because instant panels round their time down to a step of 20 minutes, and their summaries were kept for less than that.

`BenchmarkWeeks`, in processor time for one step of 15 series, or of one histogram:

| µs | `[5m]` | `[30m]` | `[6h]` | `[30d]` | `[30d]` over `[5m]` |
| --- | --- | --- | --- | --- | --- |
| `rate` | 14 | 21 | 16 | 27 | 2.0 |
| `changes` | 14 | 28 | 28 | 28 | 2.0 |
| `max_over_time` | 17 | 27 | 25 | 34 | 2.0 |
| `avg_over_time` | 19 | 50 | 39 | 49 | **2.5** |
| `stdvar_over_time` | 49 | 109 | 95 | 105 | **2.1** |
| `rate` of a histogram | 83 | 173 | 144 | 188 | **2.3** |

What is left does not grow with the window: it is decoding a chunk at each of two edges, where a short window has one.

| 13 days of 15 series at steps of 30 minutes, ms | every sample | aggregates |
| --- | --- | --- |
| `rate(x[35m])` | 61 | 4.4 |
| `max_over_time(x[35m])` | 68 | 6.0 |
| `avg_over_time(x[1h])` | 81 | 15 |
| `x` | 49 | 3.9 |

Such a step is about as long as a chunk, so every chunk has an edge, and no stored aggregate helps. The gain is from staying in integers, and for counters from
adding up packed differences a word at a time, which took `rate` from about 8 ms to 4. With a cold page cache, one shard's part in a zoom out took 280 to 420 ms for 60 to 200,
and in `increase(x[13d])` 150 ms for 12.

## What the others cost

`quantile_over_time`, `mad_over_time`, `deriv`, `predict_linear`, `double_exponential_smoothing`, `irate`, `idelta`, `absent_over_time` and the `ts_of_` functions read every sample of their
windows, at about 50 ns each. So does a selector with `@`, and a series with both floats and histograms. `rate` of a gauge does too, since every fall is a reset.

## Names and indexes on disk

The catalog had every series within retention, in memory and in every manifest. Bundles that have been idle for 25 hours now go to an *archive* file, once they have 20,000 series and a
quarter of all. It is loaded when a query reaches back to it, and dropped some minutes later. So is a segment's index. After a million series had come and gone, a shard opened in
0.22 s and 10 MB, where it took 2.5 s and 158 MB.

That is less, but not flat: each archived series keeps four bytes in memory, so that a new series can be told from one that has come back. Giving that one a second reference
would need no such check, but every read would then have to join references.

**Ingest can still wait for a cold disk** in two cases: a series comes back from an archive, or a sender repeats old samples, which must be looked up.

## Not measured

Alternated runs on a quiet machine, 30 days, and 5,000 hosts with error-budget rules.
