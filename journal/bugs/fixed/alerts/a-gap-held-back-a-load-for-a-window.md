# After a short gap in all hosts, too high a load was held back for a whole window

**How it showed.** All hosts lost 40 s of samples and came back busy. `sum(rate(busy[5m])) / sum(cores) > 0.55` paged four minutes late. No release had this.

**Found by.** A tester of [the fix for shares](a-dark-depot-raised-the-share-of-the-others.md).

**Cause.** A gap lowers a rate, but not a gauge or a count, so it no longer cancelled between them. Both sides were then taken to be too low, though the hosts were back.

**Fix.** If the two sides otherwise lack the same producers, and neither reads the last samples of one who is away, only the side with the gap is too low. Too high a load is then an estimate again, and too low a one is still held back.

**Test.** `TestALoadThatIsTooHighPagesJustAfterAGap` in `internal/ruler`.

**Cost.** None.
