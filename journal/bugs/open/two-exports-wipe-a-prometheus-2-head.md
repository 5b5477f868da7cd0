# Two exports of the present wipe the head of a Prometheus 2 (open)

**How it showed.** Prometheus 2.42 was given two exports, one for each of two jobs. It merged their last blocks, and after its next start had none of its own 12 samples. Prometheus 3.16 kept them.

**Found by.** An independent test of [the fix for one export](../fixed/operating/an-export-wiped-a-prometheus-head.md).

**Cause.** Only a hint keeps Prometheus from discarding all in its log that precedes a block's end. Version 2 merges blocks that overlap, and the result has no hint.

**Fix.** None. By its source, Prometheus picks overlapping blocks by their times alone, so no mark keeps them apart, and a block that understates its times is not read.
That leaves holding back the last three hours, which would make every export incomplete, also for `vouch import`. It was not built.

A second reading of the planner found no way round either. Two blocks that answer for one instant overlap, a merged block ends where the later one did, and that end is where the log is cut.
A merge that is made to fail would stop all of that Prometheus's compaction. A block that names another as its parent deletes it, and exports do not know one another.
So an export of the last hours now says how to end the others. That is no fix.

**Test.** `TestAPrometheus2KeepsItsOwnSamplesBesideTwoExports` in `internal/cli/exporter` is expected to fail.
