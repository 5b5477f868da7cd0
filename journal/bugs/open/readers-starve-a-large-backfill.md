# Readers take the cores from a large backfill (open)

**How it showed.** 2,000 hosts had three servers on two cores. 1,940 panels and 1,000 rules were declared, and their dashboards opened at once. Six minutes later the plan was not built, and two dashboards in three still failed.
[The whole fleet's plan](../../runs/both-targets.md) was not built in 14 minutes.

**Found by.** The runs on many machines, and then an independent test on one.

**Cause.** The backfill had 6% of the servers' time. It takes turns, and a query's look at a view does not. A read of a view that was not built first found that view's producers. It then had the writer compute its steps
for it alone, where the backfill shares each read among many views, and asked again until it was refused.

**Fix.** In part. While cores are short and over 256 of a shard's views are unfilled, a read that a declared view does not reach back to is told so at once. It goes to the exact path, which refuses what it has no turn for.
The views of rules, and learned ones, are still computed for their readers.

Each row is one run of `tools/scale` at 0.05, with `crowd`, 400 shapes and 10 minutes of history. Other work filled the machine.

| build | dashboards | the plan was built after | no dashboard failed from |
| --- | --- | --- | --- |
| before | open | **not in 385 s** | **not in 385 s** |
| after | open | 235 s | 237 s |
| after | open | 310 s | 312 s |
| after | closed | 93 s | |

**What is left.** The exact path takes a fifth of the cores meanwhile, and new steps as much, since they are computed for each view from its first. The backfill has a tenth. The platform's plan and 100,000 rules [have since loaded in two minutes](../../runs/the-last-large-runs.md#the-whole-platform). The fleet's 400 shapes have not been built again at full size.
We did not refuse such queries outright, since a small cluster with busy neighbours answers them well from raw samples.

**Test.** `TestReadersLeaveALargeBackfillItsCoresIfThoseAreShort`. No test of CI is large enough to show what is left.

**What it cost.** In that state, `source=summary` is refused for a new panel until the backfill has got to it.
