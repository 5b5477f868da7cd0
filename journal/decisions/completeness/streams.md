# Nothing missing goes unnamed

> Current. Why each series is judged on its own, and how whatever is missing stays named.

A producer had one seal, so whatever part of it still reported vouched for the rest, and seven ordinary failures gave low numbers with a clean certificate.
We now judge each series by its own interval and delay, and keep whatever is missing, for any cause, as one kind of record: a set of series, a span and a cause.
With one request of a real Prometheus lost, clean answers used to fall by a quarter and fire a false alert; now none of 90 is partial, at the same CPU as before (168 s in the reference run).

## What to judge

| option | why not |
| --- | --- |
| A seal for each producer, with stopped series lapsing (what we had) | A stalled queue and a series that has ended look alike, and it took both for the second. |
| A seal for each stream, told apart by sender address or by `job` and `cluster` | Prometheus spreads one scrape over its queues by hash, and reshards. Nothing on the wire says which queue a request is from. |
| Any overdue series makes its whole producer absent | One churned label would withhold every query on that host for 5 minutes, and turn its traffic into revisions. |
| **Each series on its own** | It costs 8 more bytes a series (48), and a second pass over a producer's series for each batch. |

These were weighed on paper, and only the last was built. Streams remain where a sender does say who it is: a collector, whose seal and epochs are its own, and an OTLP resource.

## What is kept

Open absences are derived from the series' states when a catalog is published, so there is nothing to keep in step. A producer that falls silent as a whole gets no record at all, only a state:
stragglers come and go many times a second in a large fleet, and each new catalog must be matched by every query's scope. Closed absences are bitmaps over the producer's series. Beyond 128, the two
most alike are merged, old ones first. When series are forgotten, or were refused and never listed, an *outline* stands for them: the values of their labels and the hashes of their metric names.

Caching each scope's matching absences was rejected by arithmetic. After a restore all 40,000 producers have one for as long as samples are kept, which is 3 GB over 2,000 fleet-wide scopes.
Instead each producer publishes when its last absence ended, and a query that reads only later times pays one comparison.

## Telling a hole from a drift

A sender that sleeps between pushes drifts, and has skipped nothing. So a gap between two pushed samples is a hole if it is 10 s longer than usual, or if it is a whole multiple of a steady interval.
A collector does not drift, so for it half an interval is enough. The lookback of an instant selector is not counted as a window, or every restart would be named for five minutes in answers that it cannot affect.

## Failing scrapes

Prometheus marks a failed target's series stale, in other queues than its `up`. So a marker is undecided, and holds the seal, until the `up` of that scrape is in. On recovery the series are waited for
until overdue, and those that do not come have ended: naming them for 5 minutes would withhold a service after every rolling restart, since counters with rare labels do not come back.
With `honor_labels` the `up` is another producer's, perhaps in another shard, so a collector lists its failing scrapes in its batches.

## Delays

The usual delay rises only when two samples in a row agree within half an interval. In a backlog it falls by a whole interval from one to the next, so a backlog is never learned. Up to 45 s the series
holds the seal, and steady traffic makes no revisions. Beyond that it is sealed by when it should *arrive*, so summaries go on and take its samples as revisions, and a patient request simply lowers its own watermark.
Sending every impatient query to raw samples instead would have let one cloud exporter put a fleet's dashboards on the exact path.

## A new target's first sample

Sealing it a minute ahead would keep it clean, but would certify a 15 s target without its second sample. It is named after 10 s, and counts against coverage only after 70 s.

## Wrong guesses

- A pushed sample took a series from its collector at once. In the simulation, one stray late sample then vouched for a host that was cut off. It now takes three in a row.
- A collector's identity was written without a sync. After a power cut it had a new one, so requests of its former life were no longer fenced (`host-power-cut`).
- A late sender's new series began with no delay, so each was named for a moment and not withheld (`clocks`). It now inherits the producer's.
- A producer that was absent as a whole was missing from the seal of its slowest series, which withheld its prompt ones for minutes too long.
- Coverage took the hull of a span under two offsets, which depends on the range asked for. The canary found summary and exact answers withholding different steps.

## What it costs

The reference workload at 3% of the fleet, with the builds before and after running side by side on one crowded machine. It is one run of two minutes each, and the judge found no wrong answer in either.

| | before | after |
| --- | --- | --- |
| CPU seconds | 168.0 | 167.7 |
| peak memory, MiB | 2,694 | 2,765 |
| watermark age at the median and p99, s | 0.60, 17.4 | 0.59, 18.0 |
| answers that named nobody | 65.6% | 65.7% |

With all of this version's other changes too, at an eighth of the fleet, the two builds ran in turn on one machine of 8 cores. All 3,000 checked answers were right.

| three runs each | version 0.1 (`50974e4`) | just before `f8f74bd` |
| --- | --- | --- |
| cores | 2.43, 2.21, 2.30 | 1.53, 1.63, 1.54 |
| watermark age at the median, s | 0.60, 0.60, 0.60 | 0.59, 0.59, 0.59 |
| the same at p99 | 19.1, 19.9, 20.1 | 19.8, 19.0, 18.9 |
| acks at p99, ms | 97, 83, 104 | 38, 40, 42 |

A fleet in which everybody has a gap, so that [every ack waits for all servers](refused-samples.md#a-named-producers-newest-sample), is not measured.

## Left open

- Prometheus sends the stale markers of a removed target 1.1 intervals after they were due. With an interval of over 9 s the target is named until then, and a large scale-down withholds its group for those seconds.
- A sender that churns labels without markers all the time is named all the time, and counts against its groups.
- A merged absence counts against coverage only for its first 15 minutes, and one whose series are forgotten not at all. Both are still named.
- The raw store keeps a retired producer's labels for as long as its samples. Only the roster's copies are freed, and `--max-label-bytes` bounds what one producer adds in 15 minutes.
