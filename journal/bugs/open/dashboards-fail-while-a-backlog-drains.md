# Dashboards fail while a backlog drains on few cores (open)

**How it showed.** A quarter of 10,000 hosts was 15 minutes behind. [About 90% of dashboards were refused](../../../docs/scale.md#the-bad-day) until it had caught up.

**Found by.** The project's benchmarks.

**Cause.** Each late push puts summaries out of date, and their repairs [give way to the backlog](a-backlog-sustains-itself.md).

**Not fixed.** [The entry on repairs](../../decisions/summaries/ordered-repairs.md) has what was tried.

**Test.** `TestDashboardsAreAnsweredWhileABacklogDrains`, which is [timed](../../decisions/testing/showing-slowness.md) and expected to fail.
