# Evaluating a producer's partials

> Replaced by [flat-programs](flat-programs.md). Computing a producer's partials: kernels, or Prometheus's engine.

Each host's part of every planned query is evaluated at every step, and Prometheus's engine matches the same labels anew each time.
We match labels once, and then only pass windows of samples to Prometheus's own functions.
One step of a typical query takes 11 µs and not 140.

*Since this was written, the TSDB and the servers' windows have given way to [a raw store of our own](../storage/raw-store.md), and only [a shard's holders](../replication/mirrors.md) evaluate its pushers.*

Every producer's slices are evaluated at every step: by its collector, or for a pusher by each server. At one eighth of the
fleet that is 333 producer-steps a second on each server, of about 80 slices each.

## The engine, or kernels

Prometheus's engine matches labels anew at each step, though a producer's series seldom change. A *kernel* does that once, when the
slice is bound, and then only passes windows of samples to Prometheus's own functions, so `rate` is not written twice.
`BenchmarkOneStep`, 24 series at 6 s, two runs on a busy machine:

| one step of | engine | kernel |
| --- | --- | --- |
| `sum by (code) (rate(x[5m]))` | 139-142 µs, 254 allocations | 11 µs, none |
| a ratio of two rates, with a threshold | 117-122 µs, 290 allocations | 5.6-6.3 µs, none |

By those figures the engine would take over 3 cores on each server. Both are in the tree: a kernel gives way to the engine on
histograms, on anything that the engine would remark on, and on shapes that it does not know, and a test holds the two to the
same bytes. `histogram_quantile` and functions such as `abs` got kernels only after a workload of per-host alerts showed the engine
at 8% of a server's time and a large part of its garbage.

## Where the samples come from

**Wrong guess.** We estimated 0.35 cores a server to read each producer's windows back from the TSDB at each step, and built that
first, as it needs no second copy. The baseline's profile had it at 1.05 of 2.0 cores, and 90 of 120 MB/s of garbage. Alerts over
30 minutes make it decode about 36,000 samples a host a step; it also copies and checksums each chunk, and decodes it from its start.

| option | |
| --- | --- |
| plain samples in memory, 16 bytes each | 2.3 GB a server; not built |
| Prometheus's XOR chunks in memory | 4.2 µs for 300 samples |
| **differences of decimal digits, as varints** (`window`) | 1.0 µs, and 0.39 GB a server |
| only the two ends of each range, refilled every few minutes | about 0.2 GB less, on paper, but only for `rate` and its kin; not built |

Loading fell from 1.05 cores to 0.07, and the three servers and gateway from 7.05 to 4.65, in runs that also changed the heap's
room (see [memory.md](../storage/memory.md)). A window is only a cache: a late sample or a histogram drops it, and the TSDB is read again.
The windows went with the TSDB: [our own store](../storage/raw-store.md) gives the same samples for 0.14 cores.

## At the gateway or at the store

Pushed samples are summarized at the store, so three times. Doing it once in the gateway would save at most two thirds of 0.25 cores
a server. It would put windows and a proof of completeness into a process that now holds nothing. **That side was not built.**
Scraped hosts do use the other way, through their collectors.

## The first answer of a new dashboard

A query with no summaries yet reads raw samples, on one core. The dashboard of the largest service (about 900 hosts, 20 panels, an
hour) took 5.2 s on one server. Now a costly query evaluates its producer-local pieces shard by shard, on slots that the exact budget
has idle: 2.3 s on three servers of a busy machine, and 0.11 s for a depot's. The two runs differ in servers too, so they do not
isolate the change. The aim of 2 s is still missed for the largest service. Kernels would cut the work itself, but the exact path
would then share its arithmetic with the summaries that it is used to check. [exact-path.md](../queries/exact-path.md) takes this further.
