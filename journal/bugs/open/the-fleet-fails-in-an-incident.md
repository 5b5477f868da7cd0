# A fleet of 40,000 hosts does not ride out an incident (open)

**How it showed.** On [the bad day](../../../docs/scale.md#the-bad-day), with 32 cores, 73% of its dashboards failed and pages took 150 s. With a collector on each host, it [never reached the incident](../../runs/both-targets.md).

**Found by.** The project's benchmarks.

**Cause.** A dark region, a rush and a dead server together take [four to five times the cores of calm](../../decisions/summaries/ordered-repairs.md).

**Not fixed.** Those entries have what was tried, and what is left to try.

**Test.** `TestTheFleetRidesOutABadDay`, which is [timed](../../decisions/testing/showing-slowness.md) and expected to fail. It has one core's share of the fleet, and neither twelve servers nor collectors.

**Since the work on serving,** 32% fail other than as incomplete, nearly all while the backlog drains. [Where the time goes](../../runs/where-the-bad-days-time-goes.md#what-stands-in-the-way) says what stands in the way.

**Since the work on backlogs,** 1.3 to 15% do, for about a minute. [The last runs](../../runs/the-last-large-runs.md) have that, and what is left.

**In 0.7,** with gateways of 4 cores, the dark and the rush hold, and 16 to 43% fail in the backlog. With a collector on each host a fifth fail in calm, no collector sends partials, and hosts that lack nothing are named as having gaps from the start.
[Where the time goes](../../runs/where-the-time-goes-in-0.7.md#what-stands-in-the-way) has both.
