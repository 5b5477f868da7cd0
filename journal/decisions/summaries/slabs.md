# Slabs in place of tables

> Replaced in part by [one-queue](../queries/one-queue.md). One checked position for a shard in place of a table for each view, repairs on several cores, and files that only grow.

Each view of a shard used to be a table that was scheduled, checked, copied and saved by itself. Now the shard has one checked position, steps fall due by grid, and cells travel in slabs.
[The package's comment](../../../internal/storage/slabs/doc.go) has the mechanism. [One writer, rounds and served positions](one-writer.md) are as they were.

## The problem

The whole fleet's plan has 28,660 views, so each of three servers with eight shards had 229,000 tables. This is one server's profile while that plan was being filled, with no dashboard open.

| | cores |
| --- | --- |
| evaluating producers | 1.24 |
| finding work: new steps, repairs, and tidying each table every 30 s | 0.30 |
| encoding, storing, copying and reading | about 0.25 |
| writing the change log | 0.06 |

Most of the second row was checking extents against the change log. Each extent had its own position, which had to be brought forward whether or not anything had changed.
A round of repairs ran on one core for each shard, and on a bad day queries waited for it while other cores were idle. Each checkpoint rewrote all the summaries.

**The roofline.** We count about 150,000 cells of 14 bytes for a shard's step. Encoding each once, and copying it three times into longer blocks on each of three replicas, is about 0.05 cores for the fleet.
Touching each view once a step on each replica, at 1 µs, is 0.04 more.

## What we weighed

| question | options | choice |
| --- | --- | --- |
| How is a step known to hold? | A position on each extent; trusting the writer's served position; one position for the shard, with the exceptions pinned | The last. It costs nothing for views that no late producer feeds, and no answer comes to depend on the writer |
| How does a read find its cells? | A matrix of steps by cells, with a numbering of groups that replicas share, as the design had it; or a short list for each view that points into slabs | The list. Copying costs 1.3 µs for a view and step, or 0.03 cores for the fleet, which is all that the matrix could save. A shared numbering would have to survive takeovers, gaps in the stream and old files. The matrix was not built |
| How long do steps stay in slabs? | 16 minutes, as designed; or about one | One. A slab names its groups at each step, and rules keep only three minutes |
| What does a repair send? | The changed cells; or all the view's cells at the changed steps | The second, with unchanged cells copied as bytes. Most views have 12 to 30 hosts in a shard, so by our count it is four times the bytes for one late host, and about the same for a region |
| How is a job divided among cores? | By view; by producer | By producer, with sheets that are added up afterwards. By view, each core would read the same samples |
| How many cores? | By the number of producers; one more for each 2 ms that a round has run, or 25 ms that a step has | By time. We tried the count first, but a step after a takeover costs about ten times an ordinary one |
| What goes to disk? | Each slab as it is made; or at each checkpoint, the steps that are new since the last | The second. A restart can use only what holds at its checkpoint, and a backlog repairs the same step dozens of times. The file is rewritten at twice the size of what it holds |
| An old cut, after late samples? | Keep all replaced steps for 15 minutes, which we put at 230 MB a shard; or take the late samples out again | Keep 4 MB of them. After that the query evaluates the late producers twice, if that is under half a million samples and its server has the shards. Otherwise it reads raw samples |

## Measured

The machine's load was between 25 and 70 on 32 cores. These rows are from before [flat programs](the-cost-of-a-step.md), so both sides evaluate alike.

| | tables | slabs |
| --- | --- | --- |
| `BenchmarkBacklog`: processor time for a late scrape, side by side, twice | 515, 516 µs | 392, 473 µs |
| `BenchmarkStep`: a host's step, once each | 248 µs | 285 µs |
| its garbage | 15 KB | 8 KB |
| filling 30 minutes, for each host, once each | 8.1 ms | 6.3 ms |
| `BenchmarkPartials`: copying to two replicas, for each host | 15 µs | 15 µs |
| `BenchmarkLearn`: a change of plan | 1.4 ms | 2.8 ms |

A small shard with no late samples shows little of what was wrong, and its step is nearly all evaluation.

**The whole fleet** ran once, with its dashboards and rules and 8 minutes of history, at a load of 60 to 100. These are cores for all three servers. The tables' are three times the profile above, which had no dashboards and more late samples, so the two are not like for like.

| | tables | slabs |
| --- | --- | --- |
| all but evaluating | about 1.8 | 0.72 |
| finding work and tidying | 0.9 | 0.16 |
| installing | | 0.13 |
| reading | | 0.11 |
| encoding | | 0.05 |
| saving | | 0.03 |

That is eight times the roofline. Installing takes 3 µs for a view, most of it waiting for memory.
A server held 0.5 GB of cells, and 0.3 GB for its views, their extents and their feeders. We expect a full hour of cells to take 1.8 GB, and have not tried to compress old blocks.

`bad-day.yaml --scale 0.25` on three servers still lost a tenth of its dashboards for 30 s, and recovered in 43 s. That was one run at a load of up to 125, before flat programs. Evaluating took 36% of a survivor's time, and the rest of this package about 12%.

## Standing back

[One queue](../queries/one-queue.md) and [ordered repairs](ordered-repairs.md) have since replaced this.

With several cores for a job, summaries took as much as applying while the whole fleet was behind, and it did not catch up. So they stand back while cores are short: jobs keep to one core, rounds and history rest three times as long as they ran, and new steps as long.
Late scrapes then share a repair. The process's own use does not show that cores are short, since its neighbours may have them. So the time that applying and summarizing take is compared with the processor time that the process gets.

Three servers, a gateway and the judge shared two cores, at `--scale 0.06`, with 60% of the hosts four minutes behind. Each pair ran side by side, at a load of 50 to 180.

| stand back if cores are short, and | scrapes drained in 140 s, with the rule | without |
| --- | --- | --- |
| applying never pauses | 61,000 | 66,000 |
| that, or the work took over a second | 47,000; 40,000 | 22,000; 23,000 |

The first rule gained nothing there, since a backlog is paced by its window, and applying had only a tenth of the time. Seven to nine panels in ten got a 429 in all these runs, slightly more with the second rule. So it shortens such a time, and does not make it usable.

The change log now packs its older entries from 48 bytes into about 10. By our count that saves 250 MB on a server of the whole fleet.

## Wrong guesses and failures

- We expected copying and encoding to be the cost of tables. They were the smaller part.
- Taking a state out of a cell without encoding it first crashed servers. States come from a pool, and a maximum that had once been a sketch still had that one's empty parts.
  The package's tests passed. The simulation and the scenario `summarizer-kill` both found it.
- A save first was to list what had changed since the one before. But a view that leaves the plan is no longer swept, and would have come back from the file as current. So each save lists what still holds.
- After `tools/hostile` had crashed them, servers sat idle and were never ready. The writer had shed a costly view and left its history out, but the replicas that copy measure no costs, and asked for that history for ever.
  The writer now says which views are too costly. We had first suspected standing back, and that each core probed for itself. Both were changed as well: a server that is not ready does not rest from history, and one core takes the first three producers of a view whose cost is unknown.
