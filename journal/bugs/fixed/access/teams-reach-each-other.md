# One team could describe another's metric

**How it showed.** Any team's token could change the help that another team saw for its metric, or push it out. By reading, it could also make that metric a counter, which changes how a pair fails over.

**Found by.** Independent tests on real processes.

**Cause.** Descriptions went by the metric's name alone. Remote write 1.0 sends them with no series.

**Fix.** The gateway says which team's token has sent them. Each team has its own variants of a metric, and an equal share of a full shard's room.
The cluster's readers see all, with those of its own tokens first. Those tokens, and hosts', may write any team's series, and so may describe them.

**Cost.** Format 7 has the team in batches with descriptions, and in checkpoints. After a change of its selector, a team lacks its descriptions until they are sent again.

**Test.** `TestAnotherTeamCannotDescribeATeamsMetricOrPushItsHelpOut`.
