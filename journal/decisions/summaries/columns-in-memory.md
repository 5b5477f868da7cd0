# Selected series stay in memory between steps

> Replaced by [flat-programs](flat-programs.md). What a step keeps for the next, so that it reads only new samples.

[Queues of rows](flat-programs.md) have since replaced these pages.

## The problem

Each step of the summaries read its windows from the raw store again. `BenchmarkStep` in `tools/scale` plays one shard of 822 hosts on a real raw store.
A step took 625 µs a host with the plain plan (3,745 views), and 877 µs with the wide one (7,535 views of 400 shapes). In the plain plan's profile,
22% was loading the short windows, and 44% was putting the 30-minute windows together from chunks on disk. We had expected only the first.
The window caches of [long-windows](../storage/long-windows.md) begin at an hour, and a rule's `[30m]` got nothing from them.

All times here are processor time on a machine that was two or three times oversubscribed, where a cache miss is very dear. Compare them only with each other.

## Options

The whole fleet is 40,000 hosts, so 25 KB a host is a gigabyte, and 100 µs a host and step is 0.27 cores. Only the last option was built; the others' memory is calculated.

| option | memory a host | why not |
| --- | --- | --- |
| Five minutes of whole scrapes in the head, as in the prototype that took 30 µs a step | 90 KB, on all three replicas | 11 GB, and the larger cost, the 30-minute windows, stays |
| Plain floats of the selected series, as far as their windows reach | about 230 KB | 9 GB |
| The same, packed | about 90 KB | 3.6 GB, nearly all for the middles of windows, which `rate` never looks at |
| For each function and window, the next 16 steps' starts, worked out ahead | about 45 KB | It serves one grid, and each repeated or skipped step is a special case |
| **Pages of packed columns, whose values are dropped while nobody reads them** | **32 KB**, measured | |

The pages are pulled by the job and not pushed by the log. So ingest pays nothing, a replica that does not compute keeps nothing, and the change log that
already says which summaries a late sample spoils also says which pages to drop.

## What it gained by itself

The plain plan went from 625 to 366 µs, and the wide one from 877 to 722, the second pair of runs under more load. The wide plan keeps 68 KB a host, since
functions such as `avg_over_time` and `predict_linear` need every sample.

## Wrong turns

The first version never noted which column a series had been given. Every read failed, the job fell back on the raw store as it should, and the fuzz test
passed with no columns at all. The test now also demands that some are kept.

A page first lost its values as soon as one job had not read it. But a large plan's step is several jobs, and the first would drop what the second was about to read.
Waiting two steps, with the folded pages of [the-cost-of-a-step](the-cost-of-a-step.md), took the plain plan from 32 to 38 KB a host. That is 1.5 GB for the whole fleet.

We expected pages of 60 s to take less memory than pages of 90 s. They took the same (38.0 KB against 37.7, and 74 against 72 in the wide plan), since there are more of them.
The times, side by side, were 230 µs against 239, and 542 against 481.
