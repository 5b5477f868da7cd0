# A gauge that fell between an import and a new sender lost its first live samples

**How it showed.** A Prometheus was stopped and imported, and another sender began 45 s after its last scrape. A gauge that rises and is collected had fallen in between. Its first two live samples stayed hidden, and were named. A pair's failover did the same.

**Found by.** An independent test of imports.

**Cause.** A series of no declared type that has lately only risen passes for a counter, and the fall for a reading that is dated too late. Its metric was left out of those turns for good. But the third sample was beyond doubt, and showed the same fall.

**Fix.** A value that is left out is looked at again once a later one of its sender is published. It is shown if the series then has no more falls than without it. The fall itself stays named for a millisecond, since no sender has seen it. The metric's other series, which did not fall, are shown too. See `publish/leftout.go`.

**What failed.** Leaving the fall clean broke the promise that a counter falls only where one replica saw it, for an untyped one whose replicas are far apart.

**Cost.** Two reads for each value that was left out.

**Test.** `TestAGaugeThatFellBetweenAnImportAndANewSenderLosesNothing` in `internal/cli/importer`, and the story of `x_count` in `seams.txt`.
