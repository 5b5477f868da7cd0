# Partials that pay

> Current. What collectors' partials save, for how many bytes, and why gateways do not merge them.

Since [flat programs](flat-programs.md#when-collectors-partials-pay), such hosts' partials save the servers no CPU, and they [are no longer asked for](#asking-only-where-they-pay).

A collector's partials tripled the bytes that its host sent, and saved the servers 7 to 15% of their CPU.
Now a collector names its views and groups once and then sends only values, and every replica can use them.
With 5,000 hosts, the servers' CPU for summaries is about **0.6** of what it is without partials, for 1.95 times the bytes; the aim was a half, for twice the bytes.

That is a saving on summaries, which are 20 to 30% of what these servers do without partials. Their whole CPU falls by at most 15%.
The ratio was 0.51 to 0.53 at first. It rose when [computing from samples got cheaper](../queries/incident.md); see [the last runs](#the-last-runs).

## How it is measured

The fleet and its plan are those of [`tools/scale`](../../../docs/scale.md). A host has 225 series, and feeds about 97 views with 300 rows at each step of 15 s.

- `go test ./tools/scale -run - -bench Partials` plays one shard of 5,000 hosts over 30 minutes of history. It gives the same samples to
  replicas with partials and without, in turn, and counts the thread's CPU time. It leaves out the log, the network and garbage collection.
- `tools/scale/partials` runs three real servers with the rules loaded and no dashboards open. Each host has a collector's real stream and
  its own connection, all in one process and without scraping. Turns with partials alternate with turns in which they are taken out of the batches.
  *CPU for summaries* is whatever the three profiles show under the summarizer, the tables and the decoding of partials, including reads of the tables.

Bytes are those of encoded batches, without HTTP. The log holds the same bytes, three times. The runs of 5,000 hosts had a virtual machine of eight cores each, hosts included.
All others shared a machine with a load of 50 to 190 on 32 cores. So only figures from one run should be compared.

## What a step costs

From the benchmark, for one host and 15 s, on all three replicas together. Each row is one run; the figure without partials from that run is in brackets.

| what the collector sends | bytes | applying, µs | computing, µs | copying, µs | CPU for summaries |
| --- | --- | --- | --- | --- | --- |
| every partial, with its view's ID and its groups' hashes, compressed (before) | 7,099 (3.38 x) | 265 (226) | 110 (443) | 68 (66) | 0.43 |
| every partial, by position in a view list | 4,529 (2.16 x) | 269 (269) | 132 (517) | 80 (82) | 0.35 |
| **the same, with brief states, and the list every ten minutes** | **4,179 (1.99 x)** | 263 (256) | 128 (499) | 75 (78) | **0.36** |
| only views with two series or more for each row | 3,020 (1.44 x) | 260 (249) | 346 (518) | 67 (68) | 0.72 |
| only windows of more than five minutes | 2,466 (1.17 x) | 261 (251) | 285 (513) | 66 (64) | 0.62 |
| views of either of those kinds | 3,210 (1.53 x) | 261 (247) | 233 (501) | 67 (64) | 0.56 |

The last column is computing, copying and what partials add to applying, against computing and copying without them.
Making the partials takes the collector about 470 µs, or 0.003% of a core.

From the running cluster, in CPU seconds of all three servers for each turn:

| hosts; history; turn | format | for summaries, with / without | ratio | whole servers, with / without | bytes |
| --- | --- | --- | --- | --- | --- |
| 1,000; 5 min; 45 s | before | 2.98, 2.89 / 4.31, 3.92 | 0.71 | 19.8, 22.3 / 22.9, 21.7 | 3.20 x |
| 1,000; 5 min; 45 s | by position, kept by every replica | 1.92, 2.10 / 4.29, 3.88 | 0.49 | 16.4, 17.5 / 20.2, 19.4 | 2.05 x |
| 1,000; 30 min; 60 s | now | 2.83, 2.83 / 6.10, 5.99 | 0.47 | 28.2, 27.3 / 33.5, 28.7 | 1.91 x |
| 5,000; 10 min; 45 s | now | 10.2, 12.2 / 18.8, 23.6 | **0.53** | 68.9, 73.0 / 79.7, 86.9 | 1.94 x |
| the same, on a second machine | now | (53.6), 13.3 / 26.3, 26.1 | **0.51** | (133), 83.0 / 103, 97.3 | 1.94 x |
| the same on two machines, with no partials for windows of 30 min | now | 11.9 / 19.0, and 10.9 / 15.1 | 0.62, 0.72 | 63.8 / 70.2, and 60.2 / 60.1 | 1.80 x |

No view list fell in these turns. Add 0.06 to the second row's bytes for it, and 0.03 to the later ones.
The turn in brackets is left out of its ratio: that machine was slow, and its servers were still catching up with the new plan. So were those of a run on five crowded cores, which we do not count.
The last row came from a mistake in our tool, but it shows the first half hour of a fleet whose collectors have all restarted.
With real collectors that scrape, a host now sends 275 bytes a second. It sent 452, and 144 without partials.

## What we did

**A view list.** Nearly three fifths of the partials' bytes said which view and which group, and said it again at every step. Now a list has those, and
a step refers to it by a digest; [`rows.go`](../../../internal/promql/partial/rows.go) draws the format. A view whose rows equal an earlier one's takes two bytes.
That is common, since a host's part in its depot's sum is often its part in its service's and its region's too.

The list is sent when it changes, in each new epoch, and every ten minutes. It is not in checkpoints, and no verdict asks for it.
So **a replica that has restarted computes from raw samples for up to ten minutes**, as it would for a host that pushes. We chose that over a
second thing that replicas must agree on. Nor can the server work the list out from the plan: then each query that it learned would void all of a host's partials until the collector caught up.

**Brief states.** A state spent four bytes on its kind, count, length and exponent, before seven of value. The [brief form](../../../internal/promql/summary/brief.go)
drops what the reader knows, and puts first what neighbours share, so that a row can borrow those bytes from the row before. A step's rows went from 2,294 bytes to 2,005.
Most of what is left is the digits of exact sums.

**Nothing is decoded until it is used.** Applying a batch copies one slice of bytes. It used to inflate and split a hundred partials on each replica.
A state is then decoded once, into memory that is used again, where it was decoded twice.

**Every replica keeps the partials.** This mattered most, and the benchmark could not show it. Only the replica that computes a shard's steps had kept them.
But a rule often asks another replica for a small step before the copy has come, and that one then read raw samples. It was 14% of the partials, and a third of the CPU for summaries.
With 1,000 hosts it is now about 1%.

## What we did not do

**Choosing which partials to send.** We expected that views with a row for each series were not worth their bytes. But the server's cost is in reading
a producer's series, which its views share, so a few views without partials bring most of that back. Even the best choice above misses the aim for CPU.
It is the better bargain for each byte, though: long windows alone give 60% of the saving for 17% of the extra bytes. It would suit hosts on a metered link.

**Compressing the rows.** Zstandard saves 2% and Huffman coding 6%, and less once the states are brief.

**Keeping partials out of the log.** They would have to reach a replica by a second way, and be tied there to the position of their batch.
In the profiles, the log's share with partials is no larger than without (5.2 and 5.3 s against 5.8 and 4.7), since its cost is in system calls and not in bytes.
It would save disk writes and the traffic between servers, both of which partials nearly double.

**Merging in a depot's gateway.** We counted the rows that would be left, and then built the merge in the benchmark, but not in the gateway.

| rows left after merging | 5,000 hosts, 8 shards | 40,000 hosts, 24 shards |
| --- | --- | --- |
| by depot and shard, as hosts are placed now | 45% | 65% |
| by depot, if shards were made of whole depots | 14% | 34% |

A depot's hundred hosts are spread over all shards and many services, so little meets. And taking in partials is now about 4% of the servers' CPU, which bounds what merging could save.
Against that, a merged partial holds only if every host in it has had exactly its samples saved, so one late host voids it or the gateway must wait.
A gateway would also speak for all of its hosts, where now a host can lie only about its own groups. It would cut bytes by about a quarter at 5,000 hosts, and less in a larger fleet.

`BenchmarkPartials/depot` sends a depot's hosts in a shard as one batch, with their partials merged. No host is ever late there, so this is the best case.

| for one host and step | bytes, against none | computing, copying and added applying, µs | the same without partials | ratio |
| --- | --- | --- | --- | --- |
| a partial from each host | 1.96 x | 91 + 44 + 14 | 439 + 43 | 0.31 |
| merged by depot | 1.58 x | 65 + 52 | 484 + 55 | 0.22 |

The merge saves some 30 µs for a host and step, which is 0.01 cores for 5,000 hosts, of the 1.2 that their servers use. That does not pay for a gateway that waits for its slowest host.

## The last runs

Each has 5,000 hosts, a virtual machine of eight cores and two pairs of turns. The servers changed between them, and the bytes stayed at 1.95 times.

| servers | history | CPU for summaries, with partials against without |
| --- | --- | --- |
| with turns, and shared bindings | 10 min | 0.58, 0.62 |
| with less bookkeeping | 10 min | 0.57, 0.57 |
| with a step waiting 300 ms more for the last collectors | 30 min | 0.51, 0.68 |
| `a66a256`, without that wait | 10 min | 0.41, 0.62 |

The 0.41 had a slow first turn without partials, and we do not believe it. In the other pair, the whole servers took the same CPU with partials as without.

## What is left

**With 5,000 hosts, 4 to 12% of the partials are still computed by the servers.** We guessed that a shard starts a step just before its last collectors report.
But waiting 300 ms more for them left 4.0% against 4.2%, so we took the wait out again.

With partials, three fifths or more of the CPU for summaries is not computing at all. It is scheduling, copying, tidying and reading tables, which cost the same either way.

`/metrics` counts, for each shard, `vouch_shard_partials_taken_total`, `vouch_shard_partials_rejected_total` and `vouch_shard_partials_repaired_total`.
Partials that lack their view list are only counted as repaired.

## Since the servers keep columns in memory

[Columns](columns-in-memory.md) took away most of what partials saved. In one run of the benchmark, computing took 129 µs with partials and 224 without, applying took 25 µs more,
and the batches were 1.96 times as large. So partials save about 70 µs a host and step, or 0.2 cores for 40,000 hosts, and the 38 KB a host that columns take. The collector spends 500 µs.
They pay where the servers are short of memory or cores, and not where the network or the log's disk is the limit.

## Asking only where they pay

The fleet's hosts went on sending partials that saved nothing. `BenchmarkPartials` now also gives a host each of its series several times, under the same plan, so its rows stay at about 300.
Each row is one run of eight steps on a busy machine, for one host and step. Larger hosts are fewer, so they share more of a shard's fixed costs: only the difference counts.

| series; those that views read | read for each row | computing from samples, µs | from partials | saved | applying, on three replicas | bytes, without and with |
| --- | --- | --- | --- | --- | --- | --- |
| 225; 142 | 0.5 | 136 | 136 | 0 | 544 | 2,098; 4,148 |
| 450; 284 | 0.9 | 291 | 287 | 5 | 1,264 | 4,000; 6,117 |
| 900; 568 | 1.8 | 436 | 386 | 50 | 2,157 | 7,787; 9,905 |
| 1,800; 1,136 | 3.7 | 908 | 625 | 282 | 4,307 | 15,419; 17,576 |
| 7,200; 4,544 | 17 | 3,518 | 2,841 | 677 | 17,091 | 61,078; 63,676 |

The benchmark leaves out the log and the network, which carry the extra 2 KB three times. So a server now asks a collector for partials if they spare it two series for each row, and otherwise for none.
We had expected large hosts to save far more. But saving the samples costs five times what summarizing them does, so partials cannot save over a sixth.

- **All of a host's views or none,** as above: a few views without partials bring most of the reading back. A series that such a view reads does not count as spared.
- **The first 48 rows are free.** They are a few hundred bytes, and spare the server a small host's columns. That number is a judgement, and was not measured.
- **`--plan-collector-series` went from 20,000 to 100,000.** The last row's hosts have 21,000 to 31,000, so the old limit cut off just the hosts that gain. A collector takes 0.6 µs for each.

The script `tools/scale/partials` has gone, as the fleet's hosts now have none to take out.
The price is the memory of the columns, 38 KB for each of the fleet's hosts on one replica, which hosts behind gateways have always had.
