# A pushed series that stops after its first sample is named, and not withheld (a limit)

**How it showed.** A new series sends one sample and no more. Its producer is named within seconds, but its groups are shown with that sample. If the whole producer is silent, they are withheld from 70 s.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** With one sample a series has no interval, so nobody knows that a second was due.

**Fix.** It was first listed as a limit, but [a second reading](../checks/changed-checks-7.md#limits-whose-proof-does-not-hold) found that its twin had no `up`. A sample that has the very timestamp of an `up` was in that scrape, so the next scrape owes a value or a stale marker.
Such a series now takes that `up`'s interval once it is late and the `up` has had three samples, and is withheld like any other. That needs no count. Its first gap is also named at its second sample, and no longer at its third.

The twin for a recording rule showed another fault. Its series has a target's labels, so it was ended as soon as that target's count was met, and its silence was clean. A count now ends only a series that the count before it had room for.

**What is left.** If no `up` has the timestamp, or that `up` has had only one sample itself, a series that comes every 5 s and has stopped has sent the same as a healthy one that comes every 5 minutes.
Withholding both would refuse every slow job's groups whenever it has a new target. The answer is never clean.

**Test.** `TestAScrapedSeriesThatStopsAfterOneSampleIsWithheld`. The twins are `TestASeriesThatStopsAfterOneSampleIsNamedAndShownLikeASlowOne` without an `up`,
`TestARecordedSeriesThatStopsAfterOneSampleIsNamedAndShownLikeASlowOne` beside an `up` and a count, and `TestATargetThatIsScrapedOnceIsNamedAndShownLikeASlowOne`.
