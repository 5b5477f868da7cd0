# A flat program for each producer

> Current. Evaluating a producer by one flat program, and when collectors' partials pay.

## The problem

[A step](the-cost-of-a-step.md) cost 250 to 305 µs a host, and 509 to 774 with the wide plan. Its profile was flat: each view and producer went through some fifteen objects, and waited for memory at each.
A prototype had taken 30 µs, without reading. The aims were 50 µs with reading, 150 for the wide plan, and less memory than [the columns'](columns-in-memory.md) 38 KB a host.

The roofline: a host's step has 375 new samples, 350 results of functions, 1,000 additions and 350 cells. At 5 to 10 ns each that is 15 µs, and fetching its 35 KB from memory takes about 10 more.

## Where it stands

**Neither aim in time was met.** These are for one host, from the benchmarks of `tools/scale`. Each pair ran side by side, both with slabs, at a load of 56 to 190 on 32 cores.

| | trees of kernels | programs |
| --- | --- | --- |
| a step, µs | 278; 278; 323 | 139; 140; 155 |
| a step of the wide plan, µs | 637 | 404 |
| kept between steps, KB | 38, and 73 for wide | 28, and 75 |
| repair after one late scrape, µs | 395 | 311 |
| taking up the plan, ms | 2.7 to 2.9, and 8.6 for wide | 2.2 to 2.4, and 5.7 |

The best run, as the load fell to 23, had 118 and 386 µs. Taking up the plan with half an hour of history went from 7.3 to 4.7 ms, though not side by side, and with slabs' gain in it.
A steady step allocates nothing in the program, and under 5 KB in the raw store and the slabs.

The whole fleet, sent through 1,000 senders on a crowded machine, spent 0.8 of its 10.8 cores on evaluating, repairs included. That is 300 µs a host and step, or twice the benchmark's. Its stores took 0.5 GB on one of three servers.
Adding to cells was 27% there, against 16% in the benchmark. A step is also several jobs there, each of which visits the producer.

## What was built, and why

**Routines know series by their place in a list, sorted by labels.** The first design shared code among hosts whose series had the same numbers. But a Prometheus sends through several queues, so no two hosts number theirs alike.
Routines are also shared by their content. So views that differ only in a regular expression or a lifted label have one routine, and add up their common series once.

**A group gets its number at its first value.** An alert over every filesystem then has keys only for those that pass its threshold.

**What is kept between steps** had these options. Only the last two were built.

| option | why not |
| --- | --- |
| The paged columns, read a band at a time | Each step packed the open page again, 6% of the profile, and reading windows' starts again was 14%. |
| A stream for each series | 350 cursors of 32 bytes, in 500 scattered cache lines, and every series with its own timestamps. |
| Aggregates for panes of 15 s | They serve only steps and windows that are multiples of that. |
| Rows of differences, as far as the windows reach | 150 µs and 39 KB: no less memory than before. |
| **The same, without the middles of long windows** | |

Dropping the middles took 39 KB to 28, or 0.45 GB for the whole fleet. Reading their starts again is 3% of the profile. Extremes keep their whole windows, since one that leaves must be looked for again.

**A store only goes forward.** Views fall due at different moments, and one on a fine grid could take the store past a step that the rest still need. So whichever side reads less goes to the raw store.
A second store for the laggards would have doubled the memory, because a region's views wait for some straggler at nearly every step.

**A large producer** is bound in fragments of 512 series, and its history and repairs are divided over cores. Its new steps are not, since they slide one store.
A producer also keeps its series' numbers when the roster forgets a few. Before, each such sweep had all its views matched, bound and read afresh.

## What went wrong

**The first version fed a collapse.** A late sample emptied its producer's store, unless it was newer than all that the store had. We had reckoned with one late host in 200. But when the whole fleet is behind, each queue of a sender is behind by its own amount,
so nearly every piece is older than some other. A series that lagged its band was read afresh too. Filling stores was then 16% of all the servers did, and starved the backlog that caused it. First fills for a plan that was still being taken up were part of that.

Now a band splits in memory, and one that is ahead counts its series' samples to see that none has come between. The first such count took a stale marker's row for its base, which does not count the scrapes that were not queued. That would have hidden a late sample.
It was found by reading, after a thousand fuzzed runs had passed, and has a test of its own.

Parts of a large producer first ran on whatever program it had at the moment. Another job's binding between two parts then gave a wrong sum. The parts now share one copy.

A view that needs the engine was at first run once for each new step, with a fresh allowance of time. After an outage a heavy subquery then cost up to 24 times as much. Several steps of one now go together.

We expected the gain in time to be five times, and it is two. No line has over 6% of the profile. A quarter is the raw store, which turns rows into series for us to turn them back. A tenth is scheduling and encoding the cells.
In the wide plan a fifth was `predict_linear` and `changes`, which went through whole windows. `changes` now slides. `predict_linear` cannot, if it is to have Prometheus's bits.

## When collectors' partials pay

They no longer save the servers any CPU for a host of 225 series. This is one run of `BenchmarkPartials`, side by side:

| for a host and step | trees of kernels | programs |
| --- | --- | --- |
| a server computes it from samples, µs | 275 | 132 |
| it takes the partials, and audits some, µs | 141 | 134 |
| the collector makes them, µs | 606 | 511 |
| bytes sent with them, and without | 4,112 and 2,099 | 4,149 and 2,099 |

A partial costs a server by the group, and samples cost by the series. So partials should pay where each group has many series, as for a target with thousands, and for views that need the engine. We did not measure where that begins.
They also spare a server the host's store, though it then keeps a list of the host's groups. That holds only while the collector covers every view: one that it leaves to the server has all of them kept.

## Not done

- Native histograms, subqueries and `label_replace` go through the engine, and histograms are read from the raw store at every step, as before.
- A repair reads its windows from the raw store, once for both positions.
- A follower keeps no programs, so a new writer binds and fills every producer.
- A view that joins or aggregates within a producer is compiled again whenever it gains a series there.
- `weeks.yaml` was not timed with programs. One small run was cut off just after its preload, which took as long as before.
