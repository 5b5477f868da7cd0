# What a step of the summaries costs

> Replaced by [flat-programs](flat-programs.md). What made a step of the summaries cheaper, and what it still spends.

[Flat programs](flat-programs.md) have since replaced these kernels.

## The problem

A step cost 420 to 860 µs a host, where a prototype that compiled each producer's views into one flat program took 30. The aims were 250 µs a host
for the wide plan, reading included, and under 20% more for ten times the views if those select nothing. **The second was met, and the first was not.**

`BenchmarkStep` in `tools/scale` measures this on one shard of 822 hosts. Its plain plan has about 100 views for each host, and its wide one 240. Times are
processor time for one host and step. The machine had 32 cores and a load of 35 to 290, and one binary's times varied by half. So only runs made side by side should be compared.

## Where it stands

Each row's two builds ran at the same moment.

| plan | before, µs | now, µs | garbage before and now, KB | columns, KB |
| --- | --- | --- | --- | --- |
| plain | 637; 734 | 250; 305 | 21, 15 | 38 |
| wide | 901; 1,300 | 509; 774 | 66, 36 | 72 |

| beside the plain plan | without, µs | with ten times the views, all unrelated |
| --- | --- | --- |
| no churn | 305 | 321 |
| each host's pod replaced every five minutes | 311; 351 | 328; 370 |

## What each change gained

| change | by itself |
| --- | --- |
| [Columns in memory](columns-in-memory.md) | plain 625 to 366 µs, wide 877 to 722; not side by side |
| Work is listed by producer in 16-byte entries, like producers go together, and pieces are reused. Buckets out of order no longer send a view to the engine, which had been 6% of the wide step | wide 722 to 617 µs, and half its garbage; plain 366 to 353; not side by side |
| A new series finds its views in a `plan.Sieve`, by metric and by the label value that the fewest selectors demand. Before, every view looked at every changed producer | under churn, unrelated views added 148 µs, and now 19. The first run had no stale markers, which held half of its steps back |
| A window's place and its rate factor are found once for a scrape; pages' memory is reused | lost in the noise |
| Two floats stand for a page in `avg_over_time`, `max_over_time` and their kin | Unpacking and going through whole windows had been 13% of the plain profile. But two more bands now read their windows' starts again, and no net gain could be told from the noise. It is kept because the cost no longer follows the scrape rate |
| A producer's bindings and groups are touched in one loop before they are used, so that the cache misses overlap | plain 266 to 239 µs, wide 512 to 481; side by side, once |
| A join has a pair for each possible partner. Before, one new `build_info` sent it to the engine until the old series was forgotten | not timed; these plans have no such churn |
| A shard applies the differences between two plans (`BenchmarkLearn`, the whole fleet's plan) | 22.6 to 3.2 ms for each shard and change |
| New queries are parsed on half of the cores (`BenchmarkBuild`, 50,000 queries, four cores) | 4.0 to 2.1 s. A plan with one more query still takes 105 ms to build, from 123 |

## Wrong guesses, and what was left

- We expected arithmetic to be most of what remained once samples were in memory. It is not. The profile is flat, and its hottest lines are first touches of memory.
  A view and producer still go through some fifteen objects: piece, feeder, binding, program, kernels, keys, builder and states. That is about two fifths of the wide step.
- **The flat program was not built.** A producer still has a tree of kernels for each view, and shares only the results of range functions among them. A list of
  (partial, cell) pairs needs cells that keep their place from step to step, and tables' builders number their groups anew in each job. It belongs with slabs.
- Reading the raw store is still a fifth to a quarter of the plain step, for the new samples and the pages that windows' starts come to.
- We meant to write kernels for subqueries and `label_replace`. Of 6,008 views from a corpus of real queries, 5,894 already compile, so we did not.
  Those, and series with native histograms, go through the engine. Histograms are also read from the raw store at every step, as before.
- A view is compiled again for a producer whenever it gains a series there, and a large producer is evaluated on one core.
