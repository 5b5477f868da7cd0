# Long windows from stored aggregates

> Current. Weeks of samples from stored aggregates, with the same bits.

Each step of `rate(x[10d])` decoded ten days of samples, so two weeks of 400 hosts took every core that three servers had. Segments now keep small
aggregates beside their chunks, and samples are decoded only where a window's edge falls, with the same bits as before. The same workload takes 0.54 to 0.61
cores for all three replicas, not 7.8, where one VictoriaMetrics takes 0.51 to 0.61, and its dashboard p99 is under 8 ms, not 18 s.

## How it works

[Package `window`](../../../internal/promql/window/doc.go) explains panes and aggregates. The store has three levels:

| level | stands for | lies |
| --- | --- | --- |
| synopsis | a series in a segment: up to a day | with those of its bundle, so one read gives 64 |
| block | 1,024 floats or 256 histograms | around its chunks |
| chunk | 128 samples | a rising counter's values are found without unpacking the rest |

A late sample needs no upkeep. Segments are merged by time as they are read, and an aggregate is taken apart only where another segment's sample,
a window's edge, or a sample that a cut hides falls inside it. Aggregates add 0.04 bytes to a sample.

That alone would leave a step of `[30d]` visiting some forty segments. So for windows of an hour or more, the store also keeps a **window cache** for each bundle: the
next half hour of samples at the window's start, still encoded, and the aggregates of the rest. A step then reads only what is new. A sample that comes under a
cache spoils it. The caches take about 64 MiB a shard; beyond that, steps go without and are several times dearer.

## The same bits

- **`rate` is still Prometheus's, bit for bit.** We first meant to keep an exact sum of the values before each reset. But Prometheus rounds at each one, and resets
  are rare, so an aggregate for `rate` simply never spans one. For histograms, Prometheus's own function is given the samples around the resets.
- **Sums, means and variances over time are now rounded once**, everywhere, since no aggregate could reproduce Kahan summation. Prometheus's suite has one case
  that differs: it expects 0, and says in a comment that -44.848083237000004, which we give, would be correct.
- `read=samples` ignores all stored aggregates. `vouch verify` and the canary use it.

`FuzzLongWindowsAreAsFromSamples` holds the exact path to Prometheus's engine, and its sums to big numbers, and summaries to a frame that has every sample. It has four days of
resets, gaps, stale markers, hostile floats, changes of schema and late samples at every depth, among checkpoints, merges, restarts and old cuts. About
200 seeds found no difference. It fails when window caches are not spoiled. A further 595 seeds ran after the changes below, and 334 of `FuzzSameAsPrometheus`. On a real server with hostile floats, `vouch verify` found all of 80
expressions identical, and the canary agreed 54 times out of 54.

Seed 162 failed once under `-fuzz`, at a load of 320 on 32 cores, with no message kept, and passed 151 reruns. The likely cause is Go's fuzzer, which kills a worker without a message when one input takes 10 s: this one takes 0.7 s.
The test has one other clock, the 500 ms that `partial` gives the engine, twice, and the slowest of this seed's 121 evaluations takes 9 ms. Either gives an error and not a wrong value. Merges run in the test's own goroutine.

## A zoom out

With aggregates alone (`5a2eee0`), three servers took 0.86 cores against VictoriaMetrics's 0.59, and the median zoom out took 119 ms against 66. We suspected the filling of summaries' history, but a profile gave that 9%, and the
zooms 39%. Each was computed anew on the exact path, where VictoriaMetrics repeats most from its cache. These steps followed.

1. **A zoom out leaves summaries**, as a new dashboard does. Only its own view lists the series that have ended, or one look at last month would have every view bind a month of them. Cores fell from 0.71 to 0.48 in single
   runs, of which the second began with some queries learned, but the worst zoom doubled, and with 30 days and a cold page cache it took 4 to 4.9 s against 2 to 2.8. One server computed it, on the half of its cores that summaries may have, and those waited for each read in turn.
2. **Each shard is computed by its first replica**, and the asking server copies the result. So the query has the cores and disks of all the servers. If no reply has come in 3 s, it computes what is missing itself, so nothing new can make an answer wrong.
3. **The disk is asked for all of a bundle's segments at once**, by `posix_fadvise`. Our first run with this alone had a worst zoom of 8.3 s, so we compared single queries, below, before keeping it.
4. A job was cut into pieces by the number of series that a host had *ever* had, and each piece looked all of them up. It now goes by those that are alive at a time.

| `sum by (result) (rate(x[2h]))` or so, over 29 days and a billion samples, s | cold page cache | warm |
| --- | --- | --- |
| steps 2 and 4 | 1.63, 2.29, 1.42 | 0.83, 0.73, 0.73 |
| and step 3 | 0.91, 0.82, 1.50 | 0.65, 0.66, 0.78 |
| VictoriaMetrics | 2.09, 1.90, 1.97 | 1.84, 1.77, 2.01 |

Reading varints a word at a time gained under 4%, and was not kept.

## Measured

These are from a build just before `f2ee98c`, with its changes, on machines of 8 cores, against one unsynced VictoriaMetrics built from its source at `b7ef6cc3`. Each pair shared a machine, one after the other, and each cell has all three runs.
With 400 hosts, no query of ours failed or was refused, every answer that was checked was right, and no acknowledged sample was missing.

| `weeks.yaml`, 14 days | Vouch, three servers | VictoriaMetrics | ratio | aim |
| --- | --- | --- | --- | --- |
| cores | 0.54, 0.61, 0.56 | 0.51, 0.61, 0.61 | **1.06**, 1.00, 0.92 | 1.0 |
| dashboard p99, ms | 4.6, 6.4, 7.4 | 43, 63, 63 | 0.11, 0.10, 0.12 | 0.25 |
| zoom out, p50 | 21.5, 28.3, 24.2 | 19.0, 34.9, 29.6 | **1.13**, 0.81, 0.82 | 1.0 |
| zoom out, worst | 374, 462, 426 | 958, 1,356, 1,166 | 0.39, 0.34, 0.37 | 1.0 |
| ack p99 | 28, 30, 29 | 12, 14, 14 | | 250 ms |
| peak RSS, MiB | 1,535, 1,556, 1,613 | 1,744, 1,874, 1,796 | | |
| loading the history, s | 689, 691, 722 | 205, 251, 236 | | |

So cores and the median zoom are level with it, and **one pair of the three misses both**. Before steps 2 to 4, a pair on that machine had 0.57 against 0.48 cores, and 28 against 18 ms. The median says little about a first look, for either store: the workload has only 18 heavy
queries, so many zooms are repeats. In a profile with 30 days, zooms were 56% of a server. The rest was spread over the log, the scheduler and garbage collection, for three synced copies. The next idea is to put a chunk's last value in its header, since adding up its differences is a fifth of a zoom.

| the same with 30 days, from a cold page cache | Vouch, three servers | VictoriaMetrics |
| --- | --- | --- |
| cores | 0.83, 0.74, 0.67 | 1.19, 1.84, 0.95 |
| dashboard p99, ms | 16, 9.2, 8.2 | 412, 4,386, 48 |
| zoom out, p50 | 29, 11, 9.8 | 51, 112, 40 |
| zoom out, worst | 1,612, 1,167, 1,173 | 11,135, 22,575, 2,493 |
| ack p99 | 34, 31, 29 | 175, 297, 20 |
| starting until ready, s | 3.1, 5.8, 3.1 | |

The history was loaded once. Each run had new windows, and the page cache was dropped before it and again after 40 s. Vouch kept its saved summaries, and VictoriaMetrics's cache of results was deleted. Its first two runs were far worse than its two
earlier ones (0.94 and 1.02 cores, p99 of 99 and 77 ms, worst zooms of 2.0 and 2.8 s). We suspect that other machines were using the same disks, so judge by its third. Against that, our worst dashboard p99 is 0.34 of it, and the other two are under 0.2.

**Error budgets on 5,000 hosts.** This is `fleet.yaml` at an eighth, with two days of its request counters and 30 days of a counter on about 110 hosts. We added 288 rules over windows from 5m to 29d.

| | without them | with them | ratio, for an aim of 1.2 |
| --- | --- | --- | --- |
| cores | 1.77, 1.76, 1.84, 1.64, and 1.71 | 1.92, 1.84, 1.92, 1.95 | 1.08, 1.05, 1.04, 1.19 |
| dashboard p99, ms | 19, 16, 23, 15, and 16 | 20, 16, 21, 26 | |

Three earlier pairs had 1.21, 1.19 and 1.21, with 1.55 cores or so without the rules. Most of the change is probably no gain: windows under an hour have since lost their caches, to save memory, and `fleet.yaml` has such windows.
The repairs of a late host now go oldest first, since they had gone behind their cache and so visited every segment. That took aggregating from 14% of a profile to 10%, but the third of those pairs already had it.
In all these runs, the answers that were checked were right, and the only refusals were for absent hosts.

`BenchmarkWeeks`, in processor time for one step of 15 series, or of one histogram. The times are medians of three machines.

| µs | `[5m]` | `[30m]` | `[6h]` | `[30d]` | `[30d]` over `[5m]`, for an aim of 2 |
| --- | --- | --- | --- | --- | --- |
| `rate` | 11 | 21 | 21 | 20 | 1.8, 1.7, 1.9 |
| `changes` | 14 | 27 | 19 | 24 | 1.7, 1.7, 1.9 |
| `max_over_time` | 15 | 29 | 20 | 21 | 1.7, 1.4, 1.8 |
| `avg_over_time` | 15 | 41 | 24 | 29 | **2.2**, 1.7, 1.8 |
| `stdvar_over_time` | 34 | 88 | 54 | 53 | 1.6, 1.5, 1.7 |
| `rate` of a histogram | 53 | 107 | 65 | 75 | 1.5, 1.3, 1.1 |
| `sum_over_time` of a histogram | 61 | 111 | 73 | 75 | 1.2, 1.2, 1.2 |

The ratios were up to 2.9. A cache now sets the next 20 steps' samples apart and keeps aggregates for its others, so a step decodes a few samples and not a chunk. And the cache of a window of many days lasts up to three hours, since starting afresh is the one cost
that grows with the window. The dearest window is now `[30m]`, which has no cache: up to 3.1 times `[5m]`.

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

The catalog had every series within retention, in memory and in every manifest. Bundles that have been idle for 25 hours now go to a *cold index*, a file, once they have 20,000 series and a
quarter of all. It is loaded when a query reaches back to it, and dropped some minutes later. So is a segment's index. After a million series had come and gone, a shard opened in
0.22 s and 10 MB, where it took 2.5 s and 158 MB.

That was less, but not flat: each cold series kept four bytes in memory, so that a new series could be told from one that had come back, and ingest then had to load the index. Now a series that comes back simply gets a new reference, and a read that reaches back that far joins
the two. Looking references up is about a third of a zoom over series that have nearly all ended, and costs ingest nothing.

| one real server with one shard, restarted three times | heap | time to start |
| --- | --- | --- |
| after 160,000 series have ended, in 3 days | 15 to 16 MB | 50 to 250 ms |
| after 2.1 million, in 50 days | the same | the same |
| after 1,600 *producers* have left | 18 MB | |
| after 21,000 | **47 to 55 MB** | 100 to 150 ms |

**So memory still grows with the producers that have left within the retention**, by about 1.5 KB each. That matters where each pod is a producer: 10,000 pods a day would take 225 MB with 15 days, and 6 GB with 400. It used to grow for good; now a new producer takes the place of one
that was last heard before the retention. The bytes are spread over six structures, so trimming them gains little. The next step is to keep such producers in the cold index too. We have not tried it: admission needs their newest sample to know a repeat, and long views find ended series by them.

## Ingest and a cold disk

A sample that is older than its series' newest may be a repeat, so each replica looks it up as it applies the log, and on a cold disk the whole shard waited. Now a batch that goes back more than two minutes is held while every replica reads what it will need into the page cache.
Only its sender waits. After 4 s it goes into the log anyway, so that a stuck replica cannot stop it.

We dropped the page cache under 30 days of history, limited the three servers to 30 reads a second in all, and had one sender push old samples. Its pushes took 3 to 7 s either way.

| ack p99 of all the other hosts, ms | |
| --- | --- |
| before | 3,032, 2,561, 3,469 |
| with the read beforehand | 31, 32, **4,188** |

**So the others can still wait**, on a disk that slow. We did not find the cause in the third run. The likely one is a read that outlasted the 4 s, whose rest was then done in the log. The next step is to have that sender try again, unless a majority has finished reading.
Two other cases go without the read: more than 32 such batches at once, and a batch without labels from a producer of over 4,096 series.

## Questions about the past

A learned view had to keep every step from its oldest to now, and was refused beyond 50,000, so a panel of last Tuesday at 15 s could not be learned. Such a view now fills only the steps that are asked for (`TestAViewOfLastTuesdayFillsOnlyWhatIsAskedFor`).
A view that is used daily or weekly is kept from its second visit on, for as long as it goes on recurring (`TestAQueryIsKeptByHowItRecurs`). That second visit is still computed anew.

## Bytes on disk

[The sizing table](../../../docs/storage.md#how-much-disk) was checked again. The runs above left 1.74 GB on each replica for 1.2 billion samples, and VictoriaMetrics 1.47 GB. An hour of a real node exporter's 900 series, whose scrapes were up to 2 ms off, took 1.16 bytes a sample in chunks alone, and 0.80 at even times.
