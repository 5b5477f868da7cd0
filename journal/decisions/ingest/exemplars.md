# Exemplars

> Current. Through the log, into a queue that is bounded by bytes.

Exemplars were dropped, so a graph could not lead to a trace, and the remote-write compliance suite passed 144 cases of 205.
They now travel at the end of a batch, through the log, into a queue on each replica that is bounded by bytes.
The suite passes all 205, and a push without exemplars costs what it did.

## Where to keep them

| | why not |
| --- | --- |
| beside the log, on one server, like scrape errors | They would be lost with that server, and a query would have to ask all. In the log they get routing, access control and three copies for nothing |
| in the raw store, for the whole retention | Each has a unique trace ID, so it takes as much room as dozens of samples. Traces are seldom kept for more than days |
| Prometheus's circular buffer | It is bounded by number, though a series' labels can take kilobytes. And a query holds its lock while it matches, which here would hold up the log |
| **a slice that is appended to and cut from the front** | chosen. A reader takes the slice and lets go of the lock. It has no index, so a query goes through all of it, within the exact budget |

No answer depends on exemplars, so replicas need not agree on them, and they stay out of the checkpoint's format. A file beside the checkpoint keeps them through a restart.
Repeats are dropped by the collector, which sees the same exemplar in scrape after scrape, and otherwise only from the reply. So applying a batch needs no lookup.

## Cost

`BenchmarkRemoteWrite1` decodes and forwards a push of 225 series. Old and new ran alternately, on a crowded machine, and these are microseconds.

| push | before | after |
| --- | --- | --- |
| known series | 47, 36, 33 | 34, 30, 33 |
| new series | 689, 581, 388 | 603, 391, 390 |
| known series, 23 of them with an exemplar | | 88, 91, 128 |

So an exemplar costs a gateway about 2.5 µs, where a sample costs 0.15, because its series is spelled out. If one sample in a hundred had one, our whole fleet would spend 4% of a core on that.
The servers' part has not been measured under load.
