# A retired host made good an outage in a group that it had left before

**How it showed.** A host moved to another depot. Later the old depot's only host was dark, and the depot was withheld. Once the first host had retired, that step was shown.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** A retired producer counted as complete in every group that it had ever fed, up to its last sample of any series.

**Fix.** It counts in a group only until its last series there ended, or the partner of that, unless this was within two minutes of its own end.

**Test.** `TestWhatAnOldStepWithholdsOutlastsRetiringAndForgetting` in `internal/query/coverage`.
