# Under honor_labels, a second failure was clean if the recovery before it arrived late

**How it showed.** A pushed target failed, recovered and failed again. The request with the recovery was held up. The series, which had another job than their `up`, then seemed to have ended at the second failure, and a sum without them was clean.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** Where labels do not tell, a marker is matched with the time at which a failure began. A failure lasts through a hole in its `up`, so the two were one, and the second had no beginning.

**Fix.** A zero inside a failure counts as a beginning too, unless the scrape before it is known to have failed.
That left two ways, which 36,000 random histories showed once each. A marker in the hole before such a zero was named only until the hole ended, and is now until the failure does. And a late zero could swallow the beginning of the next failure, which is now kept.

**Test.** `TestASecondFailureIsNamedThoughTheRecoveryBeforeItArrivesLate`, `TestASecondFailureWhoseFirstZerosAreLostIsNamedUntilItEnds`, and the histories under `honor_labels` in `TestWhatIsMissingIsNamedInWhateverOrderTheRestArrives`.

**Cost.** It takes format 5.
