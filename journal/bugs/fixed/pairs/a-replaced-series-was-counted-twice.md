# A replaced series was counted twice, and paged

**How it showed.** `count(x) != 1` paged for 5 of 180 fuzzed pairs, and on real processes after both replicas had been killed.

**Found by.** A tester.

**Cause.** There were two. Only a change of hands ended the series that a scrape lacks, but the markers between two terms of one sender may have been withheld too.
And an owner that had had the old series once gave it an untimed absence, which only warns, while the other replica's value stood.

**Fix.** Every term's first scrape ends what it lacks. Beside a rival, the absence after a scraped series' only sample counts against coverage. Of 800 pairs that keep crashing, 33 paged before the second fix and [4 after it](a-pair-that-keeps-crashing-can-page.md).

**Wrong guess.** The fuzzed pairs first showed nothing, since the test took every named answer for one that cannot page.

**Test.** `TestAPairThatKeepsCrashingNeverPagesForAReplacedSeries`.
