# Saying what a metric costs and feeds, and dropping it

> Current. What a metric costs and feeds, where a drop acts, and the log of queries.

A leak could be found in seconds, but not stopped: after a deletion, 90,000 series were back within 20 s. Ruinous queries were refused and left no line in any log. Nothing listed the metrics that nobody reads.

## Where a drop acts

| option | verdict |
| --- | --- |
| in gateways and collectors | saves the most. But old collectors would go on sending, and the shard would see series fall silent, and name their producers |
| refuse the samples, as a limit does | names every producer as `limited`, and gives senders errors |
| forget the series at once | summaries and cuts still need their past |
| **end them in the shard, and pass over the samples of ended and unknown series that match** | chosen. A series that carries on is never compared with a selector |

We took it that an ended series stays so until a sample comes. In 6 of 40 random logs, a failing scrape of a second sender revived one, and its samples were then taken for good. So a producer is looked at again whenever a series is revived.

The price is that a list of series with an unknown one in it is not remembered, so its sender repeats the labels. That is as for a refused series, and was not measured. Gateways could learn the drops as well, to save it.

## What would change

Comparing selectors alone lists nearly everything for `{job="leaky"}`, since `node_load1` does not contradict it. Trying each reader on today's series misses the alert on `code="500"` while nothing fails, and costs series times readers.
So a reader is listed if it takes the name of a dropped metric and does not contradict the selector. The values that the dropped series have today then say whether it changes now or later.

Disk is a share by samples a second. The raw store compresses a producer's series together, so it has no size for one metric.

## The log of queries

One lock would be taken by every panel, so there are 16, chosen by the text's hash. The entry is part of the request's own allocation. A query pays 0.26 µs and allocates nothing (`BenchmarkAQuickQuery`, on a loaded machine).
A flood of texts pushes out rare ones, which would make a metric look unread. So the report says since when nothing was forgotten.
