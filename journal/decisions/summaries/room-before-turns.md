# What is built for a client waits for its room first

> Current. Mends, replies to peers and replies to clients each have a line, in which they hold nothing. A reader on a writer's own server gets its blocks uncopied.

## The problem

[Four loads passed `--memory`](../../bugs/fixed/summaries/answers-are-built-outside-the-budget.md). In three of them work took its memory and then waited: for a turn, a lock or a build. Turns go round, so 600 mends all began, and none ended.

## What it is

A `share.Line` is a room for work that ends by itself. What does not fit waits in order, and what is larger than the room has it to itself. Nobody who has a place waits for another in the same line.

| what | its place lasts | beyond the room |
| --- | --- | --- |
| a mend that takes turns | until it has its block | A rule's waits. A panel's waits for 2 s, and is then left to the writer. A held view's waits for 10 s, and is refused. Each kind has its own line, so none waits for a less urgent class |
| a reply of over 256 KiB to a peer | until it is sent, for 3 s and a second for each MiB at most | Its first large answer waits. The further ones are asked for again, with the answer that servers of 0.6 know |
| such a reply, as it arrives | until each query has its part, and is charged for that | it is read later |
| a reply of over 256 KiB to a client | from when its data are ready until it is compressed | it waits |

A query's own memory stays with its meter, which refuses. It grows piece by piece, so queries that waited there could each hold what another needs.

Copies went first. A writer merged into one buffer, and copied that into a block, a clone, an answer and a reply. It now merges into the reply.
On the reader's own server nothing is merged, and the question neither lingers nor waits for others' builds.

## Options

- **Charging a mend to its query's meter.** Most mends are for another server's query, and a meter refuses where waiting costs nothing: the cores are the limit, and 600 mends in order end sooner on average than side by side.
  With the line, the case of late samples answered all 6,787 queries. Before, it answered 2,915, refused 29 and left 151 without a reply.
- **Sending a writer's blocks unmerged.** At full size merging is 12 of the opening's 750 core-seconds. It would double the bytes and need a format, so it was not built.
- **Waiting for the meter's room.** That needs an order among the waiters, and they hold memory. One favourite at a time gives progress without a wait.

## The opening at full size

These are from 45 to 65 s of the public bad day, before these changes, in core-seconds of 750.

| | |
| --- | --- |
| builds | 119, and part of 63 on further cores |
| of those, two tables for each job that were as long as all of a shard's views | 9. They were also 2.3 of the 6.5 GB that one server's first loads allocated. They now span only the job's views |
| decoding definitions, and merging for readers | 11, and 12 |
| the first touch of new heap, wherever it was | about 100 |

In the worst 10 s each server had 4.9 to 5.6 cores of its own work, beside the network. So the builds mostly waited for cores. The two slowest servers had half of their builds moved to other replicas, and still did those that they had been sent. They now drop them.

**A first load's views are bound once.** Binding was 22 of the builds' 119 core-seconds. About half of that was looking through and copying the program that each host keeps for builds, though a graph is built only once.
A graph that takes one job now has a program of its own, in memory that the next host uses again. Its slab is no longer copied either, since its blocks are copied out of it.
`BenchmarkOpening`, in turn on four cores, with both changes:

| | µs a host | MB allocated |
| --- | --- | --- |
| before | 912, 939, 972 | 43.3, 42.8, 42.2 |
| after | 853, 909, 945 | 37.5, 35.6, 35.5 |

That is less than the profile promised. The benchmark's hosts keep the views of one dashboard, and it touches no new heap.

**Afterwards.** The next full-size run had all this but the binding, and also cheaper coverage and acks, so it shows no gain by itself. At 60 s a server had 3 to 40 viewers waiting for a load, where it had had 550 to 870.
The opening still missed its aims: the p99 of all dashboards was 4.1 s from 50 to 60 s, and 158 of them failed from 60 to 90 s. Why they failed was not found. The refusals that the servers logged were all of one-off queries.

## What it costs

The first 90 to 100 s of the bad day ran at a twentieth of the fleet, with five servers and the judge on four cores. These are three pairs of runs, without the binding. No checked answer was wrong.

| | before | after |
| --- | --- | --- |
| cores | 1.91, 1.86, 1.87 | 1.97, 1.90, 1.86 |
| dashboards, median, ms | 10.0, 9.1, 9.3 | 10.7, 10.6, 9.5 |
| all dashboards, worst minute, ms | 154, 167, 135 | 237, 230, 120 |

So two pairs were worse, and a copy that small has no line of builds to gain from. Profiles of the third show no difference in queries, builds or replies, and half as much again in garbage collection, over 20 s. That was not traced.
`BenchmarkSummaryAnswer` and `BenchmarkSend` did not change beyond their noise.
