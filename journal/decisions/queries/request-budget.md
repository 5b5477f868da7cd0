# One budget for each request

> Current. One budget of memory and time for each request, and what may be learned.

A reader could stop every server with one short query, because only the reading of raw samples was rationed. Now whatever is about to take memory or time
first charges a meter that travels with the request, and what may be planned is bounded far below what may be asked. Sixteen kinds of hostile query, each worth gigabytes or hours,
are refused in under a second together, while the costliest part of 5,921 real queries uses a four-hundredth of its limit.

## The mechanism

- **The meter** (`sched/meter`) has a limit for the request, a share of the server's room, and a turn in the exact budget, which it takes once the work passes about 150 ms. So a constant
  expression, a summary answer with a fine subquery, a look-up, `explain` and `format_query` all queue where exact queries do. A cached answer charges nothing and allocates nothing for it.
- **Prometheus's engine counts only samples.** Labels, a subquery's statistics, and the 5,000 points that it sets aside for each new series are outside its limit. `engine/cost.go` bounds those node by node
  before each run, from the real series at the leaves. The engine lists a raw selector's series just before it reads them, so the bound is raised at that moment, and no series is listed twice.
- **It looks at its context only between series**, and one series can take hours. Its `EnableQueryCost` option makes it look at each step; we turn that on where it slides a window.
- **Parsing compiles regular expressions**, so their size is worked out first, from the tokens. Plain text may be 8 MiB, which is a list of 40,000 hosts four times. Repeats and Unicode classes may add only 50,000 instructions.
- **A view has nobody to refuse.** The same estimate, for one series at one step, decides whether a query can be planned at all. That is a function of the text, so a control stream that already holds a bad query is harmless too.
  What depends on the data is caught by a deadline, a memory limit and a `recover` around each evaluation. The shard then closes the view, a collector stops evaluating it, and a learned query is dropped for half an hour.
- **Unread replies** share 512 MiB. When that is full, the reader who has taken nothing for longest is cut off.

## Options that were turned down

These were judged by reading the code, and not built.

| option | why not |
| --- | --- |
| A static bound alone | It does not know the series. A label of 50 kB is nothing on one series, and 100 MB on 2,000. |
| Running the engine one node at a time, and measuring | Exact, but every summary answer would pay for a run of the engine at each node. |
| Refusing new replies when unread ones fill the room | The idle reader would win, and the honest one be refused. |
| A wall-clock deadline alone for views | A paused process would drop all the views that it was evaluating. A kernel counts at most 200 ms between two looks at the clock, and the engine gets a second try. |
| A share of the learned plan for each client | Behind Grafana or a gateway, all readers are one client. |

## Learned queries

A full plan used to turn new queries away, so filling it was enough to stop learning. Now a new query always gets in, and displaces idle ones first. Newcomers displace each other once they hold a quarter of the room,
so a flood cannot push out queries that have been in use for two minutes. A reader who keeps 50,000 queries alive and keeps adding more can still make a new dashboard come and go; an operator sees that in `vouch plan learned`.

A query that has expired is remembered for 15 days. One use brings it back, and it is then kept for four times the pause that it came back from: a daily dashboard survives a weekend, and a weekly one a missed week.
It is waiting from the third visit on, or the fourth if each visit asks only once. At most 5,000 are kept like that, since each costs its work at every step.

A view reaches up to the present, so a question about last Tuesday at 15 s costs 40,000 steps of backfill. It was learned up to 50,000 steps back. Now [only the steps that are asked for are filled](../storage/long-windows.md), and there is no limit.

## What it costs

On a crowded machine, three runs each, before and after. The differences in time are within the noise.

| | before | after |
| --- | --- | --- |
| a cached summary answer | 5.9-6.3 µs, 12 allocations | 4.2-4.8 µs, 12 |
| one new step | 46-63 µs, 250 | 34-50 µs, 251 |
| a kernel's step of `rate` | 3.6-4.4 µs, 0 | 4.1-4.9 µs, 0 |

## The fuzzer

`tools/hostile` attacks three servers of four threads each, which share eight cores with 10,000 pushed series and a dashboard that is refreshed ten times a second. Six readers send one-off queries without a pause,
and one more uses `explain`, `format_query` and look-ups. With plans, one teaches ten new queries every ten seconds, and one keeps 50 declared. Other work kept the machine's load at 30 to 150 on 32 cores, so the times are upper bounds.

| attack | minutes | largest process | acks: p50, p99, failed | refreshes: p50, p99, failed | verdict |
| --- | --- | --- | --- | --- | --- |
| none | | 0.2 GiB | 4-7 ms, 9-102 ms, 0 | 2-8 ms, 5-22 ms, 0 | |
| one-off, first version | 1.5 | 3.4 GiB | 5 ms, 148 ms, 0 | 3 ms, 43 ms, 0 | the acks' p99 was over its limit |
| one-off | 8 | 2.4 GiB | 7 ms, 59 ms, 0 | 4 ms, 36 ms, 0 | a server died of a panic |
| one-off, with that fixed | 10 | 2.6 GiB | 11 ms, 148 ms, 0 | 10 ms, 91 ms, 0 | two of 1,600 queries outlasted their timeout |
| with plans, first version | 1.5 | 3.8 GiB | 23 ms, 463 ms, 0 | 7 ms, 103 ms, 0 | slow, and also after a crash |
| with plans | 3 | over 6 GiB | 126 ms, 9 s, 3% | 33 ms, 2.6 s, 1% | killed at the bound |
| with plans, later | 10 | 5.3 GiB | 400 ms, 20 s, 41% | 173 ms, 4.2 s, 42% | **fails** |

After the ten minutes, the whole cluster is killed and started again. Following one-off queries, it was at its usual speed in 18 s. With the hostile plan in place, the dashboard
took 83 s to return, and a tenth of the acks still failed.

**Limits on one evaluation do not bound the sum.** We had hoped that they would do for now. Hundreds of views, each within its limits, add up in the goroutine that applies the log, and their tables may take a GiB in each shard.
Only a budget for all views together, away from that goroutine, could end that, and summaries now have one. The [later runs](#keeping-acks-fast-under-attack) are below.

The fuzzer also found these, which are fixed:

- Some sixty nested subqueries [panic in Prometheus's engine](../../bugs/fixed/before-0.4/bugs.md).
- A `label_replace` with hundreds of captures, and `sort_by_label` on long labels, ran 40 to 90 s past their timeout. The engine cannot be stopped inside either, so each is bounded beforehand.
- Coverage followed `label_replace` for each series outside the budget. It now takes a costly one's label as unknown.
- Looking at the context at every step was a fifth of all the time under attack. It is now done only where one series can take long.
- Indenting a deep query for `format_query` made 40 GB of garbage in 40 s. Such a query is printed on one line.

Reading the bound again showed the opposite mistake: it took each point of a `count_values` for a series, and would have refused ordinary panels. It now counts the groups.

## Work that was not charged

A selector's regular expression was tried on each series with no charge, and one with thousands of wildcards outlasted its timeout by 22 s. What a match costs depends on the values, and ranges over five powers of ten,
so no estimate would do. A long expression is now charged by the time that it takes (`meter.Timer`), and the raw store matches outside its lock. In the test, an `explain` that took over two minutes is now stopped at its timeout.
Two places are still only capped by the size of the expression: binding a view to new series, and telling which absent producers a query could have read.

- Each `label_replace` in a chain was within its bound, and the chain was not. Their costs are now added up, with the memory of their captures.
- A view's text does not say how many groups it has, since `count_values` can make new ones at every step. One backfill held 1.4 GB. A job now stops at 600,000 states, and goes on in shorter pieces.
- Each read that computes steps has 512 KiB of scratch memory, and 800 of them ran at once when all dashboards opened. That is now charged to the request.
- A learned view whose expression returned an error was kept, and evaluated for ever. It is now closed like one that overruns, and so leaves the collectors' plan too.

## Keeping acks fast under attack

These runs had a machine of eight cores to themselves. Each row is one run. In peace, acks took 3 ms at the median, and 5 to 12 ms at the p99. The test allows three times that, and 100 ms more.

| build | minutes | p99 of acks; of refreshes, ms | largest process, MiB | verdict |
| --- | --- | --- | --- | --- |
| before; eight threads for each server | 5.5 | 57; 47 | 6,147 | killed at the bound |
| with the section above, and `--memory 2GiB` | 5 | 64; 51 | 1,992 | failed after the crash |
| the same, later | | 107; 56 | 1,989 | passed |
| four threads for each server, in three builds | | 139; 70, 146; 70, 122; 56 | | all failed |
| the same, with one-off queries alone | | 104; 44 | | |
| two more threads | | 79; 46 | | passed |
| four more threads | | 35; 26 | | the dashboard did not return after the crash |
| `fb0d2c6` | 10 | 34; 26 | 5,641 | passed |
| the same, with `--memory 2GiB` and another seed | 10 | 57; 47 | 1,856 | the restart found its port taken |
| `9253a43` | 10 | 42; 34 | 5,220 | one attacker's reply was cut short |
| the same, with `--memory 2GiB` | 10 | 49; 45 | 1,835 | passed |
| `727336f` | 10 | 45; 37 | 5,427 | the restart found its port taken |
| the same, with the machine's range of ports moved | 10 | 45; 31 | 5,694 | passed |

A port was taken because that machine gave outgoing connections ports from the range that the test listens on.

**The wait was in Go's scheduler.** We first tightened the budgets: a busy server lends no core to an exact query, first-time queries cannot hurry the backfill, and views that cost far more than their series
explain share a tenth of the cores for summaries. The p99 hardly moved. Traces then showed all four of Go's threads busy for 7 to 55% of the time, with evaluations and the garbage collector, and an ack waiting 10 ms at each of its hops.
So while long evaluations run, a server doubles its threads (`spare.AddThreads`), and the kernel chooses who goes next. No budget grows with them. **This has not been measured under a CPU quota**, which more threads can use up sooner.

| option | why not |
| --- | --- |
| Having Prometheus's engine give up its core | It has no place to do that inside one series, and we would have to fork it. |
| A lower priority in the kernel for evaluations | A goroutine would have to stay on its thread, and would still hold one of Go's. Not built. |
| Twice the threads at all times | A collection takes every thread that it finds idle. |

The runs also found these, which are fixed:

- `vouch up` let each of its servers believe that it had the whole machine's memory. It now divides it.
- Giving memory back to the kernel held a thread for 87 ms. It is no longer done in a burst.
- When hostile views had filled a shard's room for summaries, the next table to grow was closed, and after a crash that was the dashboard's. The largest tables now go first.
- A reply that was larger than the room for unread replies cut off all others, and the next one cut it off, though all were being read. The largest is now not counted while every reader has taken something in the last second.
  We take this for the cause of the reply that was cut short, from reading the code.

**What remains.** The median is at most twice its usual value, but the p99 is three to nine times that in peace, and the slowest refresh took 2 s. With the hostile plan in place, the dashboard
returns 46 to 89 s after a crash of the whole cluster.

The fault scenario `alerts-flood` allows a p99 of 100 ms. Before these changes it had 79, 67 and 22 ms on such a machine, and one earlier run had 120. After them it had 61, 22 and 5, and on `9253a43` 85, 6 and 101, which passed only because the bystander's 3 ms are added to the limit.
The spread between runs is larger than the gain, so **it may still fail now and then**.

## The runs for 0.3.0

They had eight cores, at a raised priority, of a machine of 32. For all but the last, its load was 60 to 200, and they took profiles.

| build | p99 of acks; of refreshes, ms | largest process, MiB | after the crash | verdict |
| --- | --- | --- | --- | --- |
| `9db10ea0` | 77; 87 | 6,159 | | killed at the bound after 273 s, for [one query](../../bugs/fixed/completeness/counting-values-copied-a-label-for-each-point.md) |
| the same, with a bound of 12,000 MiB to find the cause | 70; 74 | 12,010 | | likewise |
| with that fixed, and [views bounded by their series](../../bugs/fixed/summaries/views-that-grow-labels-took-gigabytes.md) | 190; 89 | 3,971 | [not ready in 120 s](../../bugs/fixed/summaries/a-hostile-plan-slows-a-restart.md) | failed, also for the acks, which were allowed 132 |
| with that fixed too | 238; 52 | 4,136 | back in 50 s; p99 11 ms | failed for the acks, which were allowed 203 |
| the same with later fixes, at a load of 23 to 57 | 63; 62 | 5,265 | back in 1m11s; p99 31 ms | passed |

In the fourth, most slow acks came in three spells in which no refresh was slow, the machine's load leapt, and its waits for the disk rose fivefold. Other work on that disk is the likely cause, but that is not shown.
