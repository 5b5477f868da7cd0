# A pusher that is once very early is named for that turn (a limit)

**How it showed.** A host that pushes every 15 s had its clock 3 s back for one sample, and the time until its next was a `gap`. So it was for 27 of 40 healthy jobs that start on the minute and take up to 5 s, within 100 minutes.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** A sample that was over 2 s early was taken for an extra one, and its turn for [lost](../bugs/fixed/completeness/a-loss-beside-a-late-sample-was-clean.md). But a job that dates its samples when it is done is early whenever it is quick.

**Fix.** In part. The sample must now also be early by over a quarter of its interval. Of such jobs, at intervals from 5 s to 5 minutes, none is named whose time varies by no more than that.
Nor is a series named for a sample that is within its usual jitter, if that is up to a quarter of the interval on either side and [its schedule is known](../bugs/fixed/completeness/a-jittery-pusher-was-misjudged.md).
For the rest no fix is possible. A series with an extra sample that then loses the next has the very same timestamps, and a clean answer there is short. Naming is the safe mistake.

**Test.** `TestAJobThatIsQuickForOnceLacksNothing` and seed 9900058. For the rest, `TestASampleThatIsVeryEarlyIsNamedLikeAnExtraOneBeforeALoss` shows that both histories send the same bytes, and pins the answer.

**Cost.** Healthy pushers with heavy jitter are named, which they were not before a loss beside a late sample was. At 15 s, with a jitter of about 40% of the interval, 11 of 40 were.
