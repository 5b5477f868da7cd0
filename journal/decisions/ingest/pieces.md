# Scrapes that come in pieces

> Current. Admitting scrapes that a Prometheus has split, in work, memory and cache misses.

[What a server spends](applying.md) carries this on.

## The problem

A Prometheus divides each scrape among its queues by hash, so a shard gets 14 samples of a host at a time, or 4. An eighth of the fleet, sent that way, collapsed on 8 cores where whole scrapes took 3.3.
[Lanes](../pairs/lanes.md) had made an uneventful piece cheap in a benchmark. Three things were left, and the benchmark showed none of them.

1. A piece with a new series or a stale marker still walked all of its producer's series, four times over.
2. Each piece left about 200 bytes behind for 15 minutes. That is over 15 GB a replica for the whole fleet.
3. The benchmark's 90,000 series fit in the cache. On a real server a sample took 1.6 µs and not 0.6, nearly all of it in cache misses.

Every figure here is from a machine with a load of 30 to 140 on 32 cores, and from one run. They are CPU times, and only large differences mean much.

## No walk for a piece

A counter in each loop would only count the walks that somebody had thought of. So `TestAPieceCostsNothingForItsProducersOtherSeries` builds the shard with coverage counters, and sums every statement. These are statements a sample, for 16,000 series:

| what happens | whole scrape | 400 pieces, before | after |
| --- | --- | --- | --- |
| nothing | 373 | 422 | 425 |
| one series in 20 is replaced at each scrape | 551 | 71,950 | 958 |
| one in 20 comes and goes | 415 | 56,223 | 570 |
| two scrapes fail | 678 | 41,958 | 1,076 |
| replacements, from a pair | 12,544, and now 1,029 | 138,098 | 2,202 |

It found walks that reading had not: the catalog's copy, its comparison, its undo, and a search for members. The pair's whole scrape was quadratic in its markers.

| option | outcome |
| --- | --- |
| Hold the ack until the producer has been added up | A queue has one request in flight, so a target that churns would slow its whole sender. |
| Review only the piece's series | It is exact for one lane. The verdict on two, the catalog and its undo would each need a version by differences too. |
| **Put the walk off, and keep the seal below the piece** | To an answer that is as if the piece had come two seconds later. In a backlog the seal is past the piece, so its series are named instead. |

A new series cannot wait, since a query must find the producer to wait for it. So the catalog only grows meanwhile, in the old one's array.
What lags is then in the checkpoint: a replica that restarted would otherwise give mirrors other deltas.
With the thresholds set to zero, 3,150 sampled worlds had 56 wrong answers, against 62 without putting anything off.

A pair in a backlog still takes a pass over the series of one metric for each new series or marker in it.

## What a piece leaves behind

| where | before | now |
| --- | --- | --- |
| the late log, for masks: every piece but the first is at its producer's `Through` | about 150 bytes | 2 or 3: the place of its list, and a position |
| the summaries' change log | 40 bytes | one entry for the scrape, with a range of positions |
| the producer's history, and the mirrors' deltas | an entry in each | none, if nothing has changed |
| the head | 32 bytes a sample, since each was a run | under 9: the first piece leaves room in a row for the slots that the last scrape had |

To record nothing for a piece beyond the seal was tempting, and wrong: summaries go on past a few late producers, and subtract by masks later.

## Cache misses

`fleet.yaml --scale 0.15 --senders 1000 --query-load 0` is 225,000 samples a second. The cores are those of three servers and a gateway.

| change, each on top of the last | applying the log, ns a sample and replica | cores | a server's live heap |
| --- | --- | --- | --- |
| before, but with the gateway's cache by piece | 1,640 | 2.05 | 835 MB, and growing |
| a short way for steady samples, and the four above | 1,440 | 1.76 | 520 MB |
| gathering a scrape's pieces | 750 | 1.37 | |
| huge pages, and a quicker varint | 610 | 1.21 | |

The short way was expected to give most, and gave least. It saves instructions, and a piece's time was some fifty misses that each depend on the last: producer, lane, list, series, bundle, row.
A miss takes 270 ns in that virtual machine. So fewer pieces had to go that way, and now a scrape goes once. A gathered piece misses about nine times.
The first version overlooked remote read, which keeps to no watermark, and lacked such pieces for up to 6 s. It now puts a record in each log that admits them.

With huge pages a miss takes 140 ns. `MADV_HUGEPAGE` would have the kernel fill in what Go has given back, against `--memory`. `MADV_COLLAPSE` on pages that are all resident takes nothing. About a quarter of each server was huge in that run.

In `BenchmarkAdmit`, 225 series take 250 ns a sample whole, and 380 in 50 pieces. The roofline is 26 ns. It has no lanes, one layout for all hosts, and whole scrapes.

## Overload that sustains itself

- **The gateway kept four series lists for a producer,** and a pair with 16 queues has 32. Parsing and compressing labels was 82% of the gateway, and inflating them 13% of a server.
- **A retry read segments.** Each list now has a fingerprint of its last batch.
- **After a stall, the replicas of a pair took over from each other queue by queue,** at several reads a sample. One run at a load of 100 saved 24% of its samples and never recovered.
  A late value now gives its leader as long again, up to 20 s. The next run recovered, but took 16 cores for 30 s where it usually takes 3. Replicas still take over during the stall itself.
- **The verdict on a pair that lacks something was 48% of a server,** in another run at a load of 100 that fell behind. Series that have fared alike are now judged once.
  That took `BenchmarkAdmitStalledPair` from 15.4 to 10.3 µs a sample, which is still 25 times a calm pair. Keeping the lead with a replica that has published the same turn saved 13% of its allocations, and was left out: one stuck queue would then be slow for good.
- **`lacksView` was quadratic** when one replica supplied a part of the other's scrape. Series with the same tracks now share its answer.

## The judge's verdicts

These are all the runs of `fleet.yaml --scale 0.05 --declare --senders 1000 --pairs --ruler`, in order. The build changed between them, and has others' work too. "Frozen" is with the gateway stopped for 20 s.

| run | outcome |
| --- | --- |
| before | One wrong answer. 4.73 cores and 5,033 MiB. |
| frozen, at a load of 100 | It collapsed: 24% saved, 81 pages lost, nothing wrong. |
| frozen, at 9e3a78ea | It passed. |
| one more | The machine's disk filled. |
| at a load of 100, with `GOMAXPROCS=4` | It fell behind, and was stopped. |
| at 72280170 | It passed. 1.85 cores and 3,815 MiB. |
| frozen, at 557d71b5 | It passed, but 60 dashboards failed while it caught up. 3.98 cores, 16 for about 20 s, and 7,110 MiB. |

So pairs need several times their usual cores to get over a stall. That they do so without spare cores has not been shown.
