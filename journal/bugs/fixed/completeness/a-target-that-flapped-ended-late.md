# A target that left discovery, returned and left again ended late

**How it showed.** A collector scraped ten targets every 15 s, and eight did that within two intervals. They were named as a gap, and `sum(load)` was refused for 12 s. At an interval of a minute their last values were clean for 7 to 15 s too long.

**Found by.** A tester of [the fix for a target that is removed once](a-removed-target-ended-late.md).

**Cause.** That fix knew only a target's last scrape loop. The first loop's last commit came when the second had been stopped too, and passed for the target's return.

**Fix.** A commit from any loop that has scraped before, and has since been stopped, goes to the target with its labels and URL that is waiting to end.

**Test.** `TestATargetThatFlapsAndGoesEndsAtTheFirstScrapeThatWasNotMade`.

**Cost.** None is known. In the same run all answers are now clean from 9 s after the removal on. Those around the flap itself still name a gap.
