# A recording rule whose `job` is changed on one replica counts twice (open)

**How it shows.** An edit that gives a rule's results another `job` has reached one replica of a pair. `count` of the results is a clean 2 for 1 until it reaches the other.

**Found by.** A developer, by reading [the fix for a `job` that is added or removed](../fixed/pairs/an-edited-rule-counted-twice.md). A script then showed it.

**Cause.** Targets go by job, so the old and the new results are two targets, each of one replica. Such targets are named only if they differ by added labels.

**Fix.** None has been tried. Two jobs that are each seen by one replica look the same from then on. Only the stale marker of the old result, at the time of the new one's first value, tells them apart.

**Test.** `TestARuleWhoseJobIsChangedOnOneReplicaCountsOnce` in `internal/roster` is expected to fail.
