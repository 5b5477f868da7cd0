# A pushed series that stops after its first sample is named, and not withheld (open)

**How it showed.** A new series sends one sample and no more. Its producer is named within seconds, but its groups are shown with that sample. If the whole producer is silent, they are withheld from 70 s.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** With one sample a series has no interval, so nobody knows that a second was due.

**Fix.** None is possible. A series that comes every 5 s and has stopped, and a healthy one that comes every 5 minutes, have sent the same. Withholding both would refuse every slow job's groups whenever it has a new series. The pace of its target is only a guess, as a recording rule's series have the same labels and another interval. The answer is never clean, and once the series has shown its interval the gap counts.

**Test.** `TestASeriesThatStopsAfterOneSampleIsNamedAndShownLikeASlowOne` shows that both histories send the same bytes, and pins the answer.

**Open again.** It was listed as a limit, but [a second reading](../changed-checks-7.md#limits-whose-proof-does-not-hold) found that no twin covers all of it.
