# One flipped bit in a collector's label file deleted its whole spool

**How it showed.** A collector came back with a damaged folder, in which the remembered producer label read `instalce`. It deleted all that it had spooled, sound segments included, and all that it scraped until it reached the cluster.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** A label other than the cluster's was taken to mean that the spool had been divided by the wrong one.

**Fix.** The label is kept a second time, with a checksum. If it is wrong all the same, the collector drops only what this run has written, if the series in the rest are divided by the cluster's label.
With both files damaged it went by the unchecked one, and lost what it scraped until the cluster was back. It now takes either copy, or the default, if that fits the checksum but for a digit. [One case is left](both-copies-of-a-label-damaged.md).

**Test.** `TestTheLabelOutlastsDamageToEitherOfItsFiles`, `TestTheLabelOutlastsDamageToBothOfItsFiles` and `TestADamagedLabelFileDoesNotCostTheSpool`.
