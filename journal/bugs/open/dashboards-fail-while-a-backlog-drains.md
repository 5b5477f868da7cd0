# Dashboards fail while a backlog drains on few cores (open)

**How it showed.** A quarter of 10,000 hosts was 15 minutes behind. [About 90% of dashboards were refused](../../../docs/scale.md#the-bad-day) until it had caught up.

**Found by.** The project's benchmarks.

**Cause.** Each late push puts summaries out of date. Readers now [mend](../../decisions/summaries/mending.md) what they show, but those mends share the cores with the backlog, the rules and the rounds.

**Fixed in part.** With cores to spare no panel is refused, though dashboards take seconds. [The entry on waiting](../../decisions/summaries/who-waits.md) has the runs, and what is left.

**Test.** `TestDashboardsAreAnsweredWhileABacklogDrains`, which is [timed](../../decisions/testing/showing-slowness.md) and expected to fail.
