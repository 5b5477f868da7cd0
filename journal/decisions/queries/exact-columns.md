# The exact path reads columns

> Current. A scan reads a stored series in place and without its labels, and adds in two floats. That halves its time, and is still twice a bare kernel's.

## The problem

A sum of rates took 12 to 16 ns for each sample or point, where a bare kernel over the same chunks takes 2.9.
In the opening of the whole fleet's rush, exact queries took 115 core-seconds:

| | core-seconds |
| --- | --- |
| reading segments, of which `pread` 8 | 20 |
| deciding coverage | 16 |
| selecting series, and building their labels | 12 |
| selecting them a second time, for the estimate | 11 |
| windows and rates | 10 |
| reading the head, half of it one load that tested a slab for nil | 10 |
| adding into exact sums | 9 |
| masks | 7 |

## The decision

The prototype had a second way through the store, for `by` over one metric within twelve hours. We kept the one way, and made it lazy, so that `without`, cold indexes, long windows and recorded series need no case of their own.

- **Labels are built on demand.** An aggregation gives the store a projection, and gets each series' class from its producer and its shape. Labels are built once for a class.
- **Samples stay in the read buffer,** where the mask trims them.
- **A sum is two floats,** and a term goes to the 256-bit sum only if they would round it. Summaries do not add that way, so the two paths still check each other.
- **An instant selector reads 20 s back,** and five minutes only for a series that has nothing there. After a few such it doubles its reach.
- **Operators with a number are streamed,** so `count(x > 5)` holds no operand.
- **A counter that resets keeps the quick path** for its other windows. Over a day nearly every one does.
- A quantile selects and does not sort, classic buckets are sorted into histograms once, and `group_left` does not read the info of hosts that the left lacks.
- The catalog and the head ask for their memory ahead, and the estimate counts one shard.

`BenchmarkPanel` has 9,600 series with 160 samples and 181 steps. These are three alternating runs on one core of a machine with a load of 60, in ms:

| | sum of rates | at one step | sum of gauges | instant count with a filter | quantile of maxima |
| --- | --- | --- | --- | --- | --- |
| before | 59, 48, 59 | 16, 15, 16 | 60, 58, 59 | 35, 40, 38 | 38, 40, 40 |
| **now** | 26, 32, 31 | 8, 10, 9 | 24, 30, 30 | 7, 10, 9 | 20, 22, 22 |
| now, but with labels and copies | 41, 39, 38 | 17, 16, 17 | 38, 38, 34 | 22, 21, 19 | 21, 22, 21 |
| now, but adding into 256 bits | 48, 40, 41 | 10, 10, 10 | 46, 46, 37 | 10, 9, 8 | 23, 21, 20 |
| now, but looking back 5 minutes | 28, 31, 30 | 10, 10, 9 | 30, 32, 28 | 13, 16, 12 | 21, 23, 19 |
| now, but unpacking one difference at a time | 33, 31, 27 | 11, 9, 9 | 34, 31, 25 | 11, 10, 8 | 24, 21, 18 |

So a sample or a point takes 8 to 10 ns there, and took 15 to 18. The bare kernel took 3.9 on that core in the same minutes. Unpacking four differences at a load is within the noise.
This benchmark is in the cache and has no head, so it says nothing of asking for memory ahead, which was not measured by itself.

## Across servers

A depot's 100 hosts lie in all 16 shards, so a server of eight made ten calls for a few hosts each. Shards with one first owner now share a call, up to a million samples. If that owner fails or is silent for 400 ms, each is asked as before.
The owner evaluates them one by one. The prototype evaluated their union, which condenses a little more, and failed a test of readings for a cause that was not traced. A reading shares no call.

An aggregation inside a subquery is scattered on the subquery's grid. It used to fetch raw samples, and run on one core.

## What lost

- **Keeping a recurring panel's selection** was planned, and not built. Recurring panels now have [held views](../summaries/held-views.md), so nearly all exact queries are new ones, for which it would do nothing.
- **Every first load from raw samples, and only its refreshes from held views** (`ee023a7f`). A lone query is done four to six times sooner that way, so we guessed that a rush would be too.
  But a writer reads a host once for all the panels of a dashboard. In 20 s of `bad-day.yaml` at a scale of 0.04, on four servers, the writers' evaluating fell from 6.2 core-seconds to 3.9 and exact work rose from 0.2 to 5.0.
  The slowest new dashboard took 2.2 s, against 1.5. That is one run each. So only a first look that finds the exact budget empty goes that way.
- **Mapping segments,** on paper. `pread` is a quarter to a third of a small query. But a disk that hangs in a page fault would stop the garbage collector, and with it the server.

## Beside VictoriaMetrics

The aim was twice its speed in the geometric mean, and no query slower. **Neither was reached.**

`tools/bench/unplanned/run` gives VictoriaMetrics 1.151.0 and two builds the same samples, and asks each new query of all in turn while more arrive. All shared three cores of a virtual machine with a load of 60 to 120, of which Vouch computes on two.
A run has three passes of nine rounds. The first finds VictoriaMetrics's caches cold, so the other two are the fairer. Speeds are in times its speed.

| | queries | before | now | slower than it, in the later passes |
| --- | --- | --- | --- | --- |
| `fleet.yaml`: 4,000 hosts, 30 minutes | 21 | 1.57, 0.99, 1.07 | 2.44, **1.71, 1.72** | 4, 4 |
| `teams.yaml`, likewise; nothing was tuned to it | 15 | 1.42, 0.82, 0.93 | 1.77, **1.13, 1.22** | 6, 5 |
| `day.yaml`: 400 hosts, a day | 14 | 0.85, 0.71, 0.66 | 1.31, **1.02, 0.97** | 6, 8 |

The counts of series and points, and the sums of values, agreed to 0.1%, with three exceptions that the older build has too. MetricsQL's `rate` does not extrapolate.
A `topk` over time differed by up to 30%, a sum over containers that are replaced by 2%, and a list of pods by 5%. We take those for near ties, for that `rate`, and for its index by days, and did not trace them.

An earlier run of the day gave 1.32, 0.57 and 0.66. Its later passes happened to end on a step, and so had views built for them. The tool now always ends on one, as Grafana does.

## What stands in the way

- **The store is laid out by host.** One or two series of each host cost a `pread` or two for each host and segment, which is a third of such a query. VictoriaMetrics keeps a metric's series together. A mean over a day of one gauge is at 0.5 to 0.6.
- **No index leads from a series' own label to its hosts.** `{stream="…"}` among 4,000 hosts is at 0.3, since the roster and the catalog each look at every host. In a like query on `fleet.yaml` those took 0.7 of 1.6 core-seconds.
- **A look-up waits for the log,** so that it has every acknowledged sample. That is 2 to 3 ms, where VictoriaMetrics answers from a cache in 1.
- **The arithmetic is scalar, and in passes.** Of a sum of rates, decoding is 24%, the rates 29% and the sums 19%. Only vector instructions or one fused loop would halve those.
