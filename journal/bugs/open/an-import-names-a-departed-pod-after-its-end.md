# An import for a pod that has left with its day names it after the pod's end (open)

**How it shows.** A part of such a pod's life is imported. Queries about the time after the pod had ended name it, until `--retire-after` from the last imported sample.

**Found by.** An independent test of the bucket.

**Cause.** The import makes a new producer, whose series seem to stop there. [A query that reads some of the departed life](../fixed/completeness/an-import-named-a-departed-pods-life.md) finds that they went on. One that begins after it does not look that life up.

**What is left to try.** Looking up the departed producers of the time at which such an absence begins, which may be in another day's object.

**Test.** `TestAnImportNamesNoDepartedPodAfterItsEnd` in `query`, as expected to fail.
