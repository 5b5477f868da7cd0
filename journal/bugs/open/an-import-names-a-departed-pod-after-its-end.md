# An import for a pod that has left with its day names it after the import's end (open)

**How it shows.** A part of such a pod's life is imported. The pod is then named as `down` from the last imported sample on, though its object has the rest.

**Found by.** An independent test of the bucket.

**Cause.** The import makes a new producer, whose series seem to stop there. A query joins that with the departed one, and keeps the absences of both.

**What is left to try.** Taking from the new life's absences the time in which the departed life lacked nothing of those series, as is done [the other way round](../fixed/completeness/a-filled-gap-of-a-departed-pod.md).

**Test.** `TestAnImportClosesOnlyTheGapsThatItFillsOfADepartedPod` in `query`, as expected to fail.
