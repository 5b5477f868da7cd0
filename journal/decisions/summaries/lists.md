# Grafana's lists of values

> Current. Grafana's lists of values.

Grafana sends a variable's "All" as a list of every value, so each host that comes or goes made a new query that had no summaries.
We plan the general query instead, and pick each request's values out of its results.
A refresh with a list of 40,000 hosts takes 0.55 ms, where compiling that list alone takes 632.

*Since this was written, the TSDB has given way to [a raw store of our own](../storage/raw-store.md).*

## The problem

A variable's "All", and any multiple choice, arrives as `l=~"(v1|v2|...)"`. Taken literally, every change of the list is a new
definition, a backfill, and a copy of the list for every collector. A list above 128 kB was never learned at all.

Compiling one is dear too. For 40,000 hosts, with Prometheus's matcher:

| values | text | compile | memory | one match |
| --- | --- | --- | --- | --- |
| `host-7`, in parentheses | 429 kB | 99 ms | 1.5 MiB | 5.8 us |
| the same without them | 429 kB | 6 ms | 1.7 MiB | 0.15 us |
| `host-7\.example\.com:9100` | 1.2 MB | 632 ms | 42 MiB | 6.7 us |

So lists are cut out of the text before it is parsed, and compiled once for all the panels that send them. Long texts are cached
by a digest. The roster, coverage and the exact path all see the real matcher; only the choice of summaries changes.

## Three cases

1. **It leaves nothing out.** The query then equals the one with `l=~".+"`, which is planned. Each request checks this at its cut:
   no producer with an unlisted series has samples in the times that the query reads. Times matter, since Grafana lists only the
   hosts of the range on screen, and the roster keeps others for a day. For series older than the roster, the TSDB's index is asked.
2. **It leaves a few out.** Our first design stopped at case 1. But Grafana refreshes a variable only when the dashboard is loaded
   or its range changes, so one new host would send a wall display to raw samples for good. Now the general query is learned with
   its groups kept apart by `l`, and each request picks its own and merges them. Any later list is served by the same slice.
3. **It is a short choice**, of up to 32 combinations. Keeping 40,000 hosts apart to show two would be absurd. Each value gets the
   slice that `l="v"` has, so choices share one definition and every slice that they have in common.

Cases 2 and 3 need series with different values not to meet before the aggregation. That is the planner's test for
producer-locality with `l` in the producer's role. A long list that fails it, or that selects less than half of the series, is
planned as it is if it has at most 16 kB.

## Cost

`BenchmarkListOf40000Hosts`: the 1.2 MB list against 5,000 producers, five steps, on a busy machine (five runs each, rough).

| request | time |
| --- | --- |
| the panel with `.+` | 0.10 ms |
| a refresh with the list | 0.55 ms, and 64 more bytes allocated |
| another panel's first request | 54 ms |
| the first request with a new list | 524 ms |

## Limits

Case 2 costs a row for each value and group. Where that is over the slice's budget, the query stays exact until the list is
refreshed. Moving from case 1 to case 2 takes one round of learning. A compiled list is held until its queries have been idle for
10 minutes. Lists after `!~`, and those that match the empty string, are taken literally.
