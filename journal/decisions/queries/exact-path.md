# The exact path: on other servers, and faster

> Current. Reading raw samples on other servers, and faster.

A query over raw samples needs shards that other servers hold, and it was no faster than Prometheus even when all were local.
The server that holds a shard evaluates as much of the query as it can, and sends only the result.
For a sum over 100 hosts that is 951 bytes, where the samples are 64,305.

Every figure is from a shared 32-core machine. "Load" is its load average, so above 32 the times are pessimistic.

## Reading a shard that is elsewhere

A shard's raw samples are on three servers. Its roster is on all, so the cut, the watermark and the cost stay local.

**Whole replies, not streams into the engine.** Streaming was the first idea, and was dropped on paper. The engine opens every select
before it reads the first, so a holder blocked on one stream would keep the slot that another stream waits for. And a holder that dies
in mid-stream could not be replaced, as its first series are already used. So the holder streams, a series at a time, and the client
keeps the reply compressed until its end frame: at most 128 MiB a querier and 1 GiB in all.

**Holders have a budget of their own.** A query keeps its slot while it waits for others. With one budget a server, two full servers
would wait for each other. Reads carry their query's class, so alerts go first there too.
That budget keeps its defaults whatever the `--exact-*` flags say. Following them could not deadlock, as a holder waits for nobody. But one query has up to
64 reads out at once, so with one slot and a short queue or wait, its own reads could get it refused after it had its turn. This is from reading, not from a run.

**Beats and a second ask, not a timeout.** A holder may rightly queue for 10 s, so it sends a beat every 100 ms. After 400 ms of silence
the next holder is asked as well, and the first whole reply wins. Cancelling the silent one would turn a starved machine into refusals.
An overload is returned and not passed on. The engine's error looks like a failing disk's, so it counts once two holders give it, or
no other answers.

**Floats go as Prometheus's XOR chunks, histograms in the batch format.** Prometheus's histogram chunks rewrite hints and spans, and
its protos lose -0.

## What to ship

One remote shard of about 100 hosts, ten minutes (`TestAnAggregationShipsItsResultAndNotItsSamples`), in bytes:

| | samples | each host's result | condensed |
| --- | --- | --- | --- |
| `sum by (code) (rate(x[1m]))`, 15 s steps | 64,305 | 62,444 | 951 |
| `avg`, `max`, `count` | 64,305 | 62,444 | 1,127, 612, 154 |
| `rate(x[10m])`, 1 s steps | 64,490 | 648,003 | |

Evaluating at the holder saves next to nothing by itself: only aggregating there does. A rounded partial sum would change the answer's
bits, so `engine.Condense` sends the rounded sum, then what that left, and so on until nothing is left. Those are ordinary series, and
the ordinary exact sum adds them. `topk` is not condensed, as its ties depend on who else is in the heap, nor are `quantile`, `stddev`
and sums of native histograms. The last row is why unaggregated queries with fine steps fetch samples.

Small shards of one owner now [share a call](exact-columns.md#across-servers), and a query [has no slot while it waits](exact-slots.md).

A shard is not asked if its roster shows no matching producer with samples in the span, and has forgotten no series that recent.

## Where the time went

One-off queries took 8.4 ms at the median, to Prometheus's 8.0. We suspected our own additions: the roster was 6% of a query's CPU and
the mask about as much. Nine tenths, the mask included, were spent under Prometheus's engine, so matching Prometheus meant doing less than it does.

`BenchmarkExact`: 4,800 counters, an hour of 6 s scrapes, one core, the new raw store. One run each, in ms, at load 110:

| | `sum(rate(x[2m]))` | `[4m]` | `max(x)` | `quantile` | instant `count` |
| --- | --- | --- | --- | --- | --- |
| the stock engine's leaves | 446 | 470 | 141 | 61 | 14.9 |
| a scan: windows slide along one slice | 222 | 218 | 98 | 54 | 11.7 |
| a series' floats in one piece, masked once | 127 | 188 | 60 | 47 | 10.7 |
| `rate` from the two ends if there is no reset | 57 | 53 | 102 | 63 | 10.1 |

The last step does not touch the last three columns, so they show the noise. It is the one function that we compute ourselves, and is
tested against Prometheus's for every bit. Summaries still call Prometheus's, so the two paths remain a check on each other.

Tried and removed: an instant selector that looked back 20 s first, and five minutes only if it had to. It suited the TSDB. The new
store decodes a select's whole span at once, and would have read it twice.

With that store, a quarter of these queries' CPU went into selecting, mostly by a pass over all producers. It now has an index.

## One-off queries

The judge's `adhoc` queries at 20 a second, `source=exact`, 5,000 hosts with only the 76 series that those read, 33 minutes of history.
One server and Prometheus, four cores each, running at the same time. p50 / p99 in ms:

| | Vouch | Prometheus | load |
| --- | --- | --- | --- |
| before the index | 9.5 / 32 | 10.1 / 50 | 61-76 |
| with it | 7.2 / 27 | 9.7 / 53 | 48-51 |
| again | 7.3 / 30 | 10.1 / 71 | 81-84 |

## A new dashboard

The 20 panels of a service, an hour, on a fleet of only that service and the series that it reads. Each figure is one run, with its load.

| | before | scans and the new store | and a reserve |
| --- | --- | --- | --- |
| 915 hosts, one server of 32 cores | 4.4 s (43), 3.9 s (39) | 0.78 s (45), 0.63 s (28) | |
| 915 hosts, one server of 8 cores | | 2.9 s (23) | 1.6 s (106), 2.0 s (117) |
| 3,000 hosts, six servers of 4 cores | | 3.0 s (57) | 2.1 s (91), 3.9 s (159) |

A small server has two slots, one of them kept for cheap queries, and lent nothing while the other panels waited: the dashboard had one
core. Now a running query may borrow another quarter of the cores while at most 40 queries wait. A flood closes that reserve.

## Under faults

Five servers, so that each holds three fifths of the shards; 1,445 exact queries while one server was paused and another killed, 12 s
each. In two runs none was refused, and the 600 that the judge checked were right. Queries sent to the paused server itself waited for it.

## Weak points

- 2 s for 3,000 hosts has not been seen. The server that is asked evaluates every shard that it holds, though other holders have room.
- What the reserve and the holders' budget do to the p99 of summary answers is not measured. On four cores, they and the server's own
  slots can together take all four.
- A holder that beats but whose disk hangs is waited for until the query times out.
- A query that summaries could never answer (`@`, `info`, a negative offset) fetches raw samples.
- Of an annotation that counts its occurrences, the count from remote shards is one shard's.
