# Steps expired before they were archived

**How it showed.** With a `--retention` no longer than `--max-late`, a rule that keeps a peak of 99 fell to a clean 1. And after a stop or a restore of more than the retention, the last `--max-late` before it never got into archives.

**Found by.** Independent tests of rules and of restores.

**Cause.** A step was archived only between `--max-late` and the retention, by the wall clock. That time can be empty, and raw samples go by the time for which the cluster has run. A failure was reported only for rules with a retention of their own.

**Fix.** The archiver leaves time off out, as the raw store does. A cycle's step is archived at three quarters of the retention at the latest, and its failures show in its `health`.

**Test.** `TestARuleThatReadsItselfKeepsItsValueThoughLateSamplesMayComeForTheWholeRetention` and `TestTimeOffLeavesNoStepOutOfAnArchive`.

**Cost.** With such a retention, a sample in its last quarter [no longer changes a cycle](some-reads-are-clean-and-short.md).
