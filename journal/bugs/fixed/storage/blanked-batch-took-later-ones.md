# A recovery that blanked one batch of a collector gave up all its later ones

**How it showed.** One bit flipped in the log of a single server. After `--force-join`, 13 of a host's 35 acknowledged scrapes were left, though only 5 were in the damaged block. The time was named as lost.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** The replay met a gap in the collector's sequence, and refused every batch after it. The collector had long forgotten them.

**Fix.** From the blanks to the recovery, such a batch's samples are taken as if they had been sent again. Its seal and partials are not. A batch that names its series by a list that was blanked is still lost, and named.

**Test.** `TestABlankedBatchOfACollectorDoesNotTakeTheLaterOnesWithIt` in `storage/store`.

**Cost.** It takes format 5.
