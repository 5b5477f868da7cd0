# History that a limit refuses can withhold the groups of its producer's other jobs (open)

**How it showed.** In untidy fleet 28000654, a host was over its limit, and its history was imported and refused. Its `up` had the job `db` and its other series `db-exported`. In `sum by (job)` of those others, the group `db` was withheld for the imported time, though it had no such series. No answer was wrong. Fleet 31000850 shows the same.

**Found by.** The simulation, in a developer's sweep of seeds.

**Cause.** Refused series are followed one by one, and [each job has absences of its own](../fixed/completeness/refused-series-withhold-empty-groups.md). But a sample from over 5 minutes before its series' first refusal is not followed. It joins one absence with all such refusals that it overlaps, and that describes the series of all jobs together.

**Fix.** None. That one absence is what bounds the memory that a flood of refused series can take, so it was not split by job.

**Test.** `TestRefusedHistoryWithholdsOnlyItsOwnJob` in `tools/sim`, which is expected to fail.
