# A failing target whose labels changed became a clean zero

**How it showed.** Twelve targets had been failing for 20 s when discovery added a label to them. A minute later `count(up == 0)` was still 12, and `sum(load) or vector(0)` was a clean 0.

**Found by.** A tester of [the fix for a target whose labels change](a-relabelled-target-was-counted-twice.md). It did not come with that fix.

**Cause.** The old series had their stale markers from the start of the failure, and the shard held those against the old `up`. The change gave that `up` a marker, which closed the failure, and so the series ended. There was a second way. After a restart, or two changes in a row, the collector waits 6 s to be sure that the old target has gone. A new one that had been scraped twice by then was no longer taken for its successor.

**Fix.** A series that passes to a target with other labels gets a new marker at that target's first scrape, as it does after a restart. If that scrape fails, the collector tells of a failure that begins then, and lasts until the target recovers or is removed. After the wait, a target that has never been reached may be the successor however often it has failed.

**Test.** `TestAFailingTargetWhoseLabelsChangeStaysNamedUntilItRecoversOrGoes`.

**Cost.** One more stale marker for each failing series. Suppose that two jobs scrape one URL, and a restart deletes one while the other has never been reached. The deleted job's series are then named as failing for as long as the other fails.
