# Showing the known issues of speed

> Current. Timed tests of the known issues of speed, and three issues that have none.

Seven known issues were only figures from runs by hand. A timed test would fail at random in CI, and a model of the servers' costs would not notice a fix.
So `tools/shortfalls` plays the real workloads on request, with a whole cluster on one core and a fleet that is scaled to match.

    go test ./tools/shortfalls -v -timeout 1h -core 3

Each figure is one run, on a machine that other work kept busy. A run takes three to seven minutes.

| issue | workload | result |
| --- | --- | --- |
| [a minute's gap](../../bugs/open/a-backlog-sustains-itself.md) | 2,400 hosts, for which calm took 85% of the core | 96% of dashboards still failed 140 s after the gap. |
| [an incident](../../bugs/open/the-fleet-fails-in-an-incident.md) | the bad day of 1,250 hosts | In the worst minute, 22% of the open dashboards failed or took over 1 s. |
| [a long backlog](../../bugs/open/dashboards-fail-while-a-backlog-drains.md) | 1,250 hosts | 97% did. |
| [a rush](../../bugs/open/a-rush-of-dashboards-slows-summaries.md) | the scenario `dashboards`, whose clients share the core | The p99 was 2.7 s. On ten cores it is near its limit, and would fail only now and then. |

The incident's test first demanded that most dashboards fail, as those of the whole fleet do. On one core they do not, so it has the manual's aim instead.
The gap was first played with 1,000 hosts that pairs push. They fell behind as they started, and the judge took four minutes to begin. The test now demands calm before the gap.

## What no test shows

| issue | why not |
| --- | --- |
| [a very large plan](../../bugs/open/readers-starve-a-large-backfill.md) | One core's share of the platform loaded its rules and lost no dashboard. The bug has needed a far larger plan. |
| [pushes of 17 s after a zone's loss](../../runs/both-targets.md) | Its cause is not known, and `zone.yaml` has not shown it on one machine. |
| [slow acks under a hostile reader](../queries/request-budget.md#the-runs-for-030) | It seems to take other work on the same disk. We did not try to supply that. |
