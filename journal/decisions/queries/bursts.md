# Bursts and backfill

> Replaced in part by [incident](incident.md). Keeping queries quick through each step's burst, and through backfill.

Every 15 s all hosts report at once, and that work, garbage collection and backfill took every core while queries waited.
We made the burst cheaper, moved garbage collection to the quiet part of each step, and gave backfill only the cores that are spare.
For the whole fleet, the 99th percentile of a dashboard fell from 462 ms to 39.

The collection has since left the quiet part of the step: [the server now starts each one early](incident.md#the-second-round), which needs less room.

**Problem.** The whole fleet's first run ([scale.md](../../runs/scale.md)) used under half of its cores and had a p99 of 462 ms: 598 ms in the five seconds after each step, and 42 ms in the
last five. Then a plan change brought it down. Both are work that is not answering taking every core for a while. Go has no priorities, and a query that asks
several servers waits in line on each.

**How we looked.** Four servers of two cores with 4,000 collectors have the whole fleet's burst for each core, and fit on one machine. A process for each host did not: the machine ran out of process ids, so the collectors
shared seven processes, on a few cores that spread their burst somewhat. Each figure below is one run of 75 to 120 s there,
with other work on the machine's other cores, so a tenth either way means nothing. An execution trace, cut by half seconds of the step, showed what ran: applying
batches took 0.6 to 0.95 of a core for 2.5 s, and **two collections of three began inside that burst**, since that is when garbage is made. We had guessed that it was the rules, which all
fall due together. They were 0.03 of a core.

## The burst

| | dashboard p99, ms | p95 in a step's first three seconds | cores, four servers | applying batches, s in 30 |
| --- | --- | --- | --- | --- |
| before | 66; 84 | 84, 81, 37; 44, 78, 146 | 2.27; 2.34 | 4.09 |
| the servers' side of the changes below, with collectors that still sent labels | 68 | 37, 75, 78 | 2.02 | 4.05 |
| the same with six threads on the two cores, so that the kernel would favour queries | 64 | 52, 69, 65 | 2.03 | |
| all of the changes below | **24** | 22, 24, 18 | 1.82 | 2.59 |

The second row was a surprise, and the commit's message, which claims half the cost, was written before it. Decoding labels had grown to cover the gain, and a step's garbage was just too
much to be put off until the lull. More threads did nothing for the p99, and were dropped.

- **Partials travel without labels.** The shard has bound the same slice to the same series, so it knows every group that the collector can report, and names it itself. That is also a stricter
  check that a collector speaks only for its own host. Labels still come where only Prometheus's engine can tell the groups.
- **Cells are merged later.** A cell was merged whenever it doubled, which for one row for each group is at every partial, on all three copies, though most cells are read once. It now piles up sixfold, in memory
  that is taken once, and is merged down after the burst.
- **Garbage is collected in the lull**, 7.5 s after a step, if it would otherwise fall due before the next one. For that a step's garbage has to fit, so the room for it went from 35% of the heap to at most 80%.
- Spreading batches over the whole step would flatten the burst completely, but add up to 15 s to the watermark's age, which has no such slack.

With the burst gone, the slowest panels were all histogram quantiles. A counter reset on one host puts the summed buckets out of order for a step or two, and Prometheus's engine
remarks on that. **A remark made the memo keep nothing**, for the hour that the step stayed on the graph: 12% of all garbage came from unpacking old cells for those panels. A memo now keeps remarks by step.

On real machines the whole fleet's p99 went from 462 ms to 39, and its cores from 27.8 to 20.6 over the same first minutes ([scale.md](../../runs/scale.md#the-second)). The worst second of a step is now the collection's, at 73 ms.
The price is memory: three servers on the yardstick went from 4.8 GiB to 7.1 at their peak.

## Backfill

Each shard backfilled whenever it had no record to apply, and a server has more shards than cores. Package `spare` now hands out turns of one producer each, at a rate that keeps the whole process under 65% of its cores,
measured every 50 ms. A server that was backfilling used 1.30 of its 2 cores, and the p99 of the two minutes after a plan change was 90 ms, beside 84 without one. Warming memos takes the same turns.

| other ways | why not |
| --- | --- |
| threads of low priority | A starved thread holds up its shard's records, and every stop of the world. Not built |
| a fixed quarter of the cores | Too much at a peak, and too slow for a new dashboard on an idle server. Not built |
| a floor of a tenth of the cores, and no more | Built, and **it collapsed** after a restart: queries without summaries filled the exact path, which left nothing spare for the backfill that would have ended them. The floor is now half while exact queries wait, or no server is ready |
| a restarted server backfills on three quarters of its cores | Built (`8b5490e`). It does not cover a new plan, and such a server still forwards its share of the dashboards |

The fault check's `blackout` then found that a long turn was charged twice, which held a large producer's backfill to 0.58 of a core however many were spare. Turns are now charged as they run.
And a floor proved to be only a permission: [the exact path has to rest](../ingest/recovery.md#the-second-collapse) as well.

Backfill is cheaper too. A host's rate of one series feeds many slices, which differ only in grouping, and it is now computed once: range functions went from 59% of backfill's time to 30%. Collectors gain the same.

## Rebuilds

While history loaded, two thirds of a server's time went on rebuilding cells from every producer of a shard. A batch with old samples of some series and new ones of others counted as a revision of all of them from
its oldest sample, and a step that a collector had summarized was rebuilt whether or not it had changed. Now each series has its own span, an unchanged partial is left alone, and a rebuild visits only the producers that feed the table.

Breaking two of these on purpose fails no test: rebuilding for a fragile partial that looks unchanged, and binding every producer before a rebuild.

## What grows with the fleet

At twelve servers each made about 150 MB of garbage a second, and collected it every 10 s or so, not only in the lull. No one place makes a tenth of it; the log's copies of each record are about a quarter.
We removed three that were ours (`b44f2fb`), mostly seen while history loads, and have not measured that at size. A small plan change also passes over the producers that it cannot concern (`f478c25`).
With the larger room for garbage, that took each added query from about 0.62 ms to 0.52.
