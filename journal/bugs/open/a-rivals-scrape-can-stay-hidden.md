# A good scrape of a pair can stay hidden and named (open)

**How it shows.** The recorder found such scrapes in 9 of 20 new seeds. Each was under its `__sender__`, and its time was named.

**Found by.** [A tester](../../checks/promise-check-16.md).

**Cause.** Around a target's restart, a turn that might fake a reset is withheld. [Most such turns are now shown](../fixed/pairs/a-quiet-counter-hid-scrapes-after-a-restart.md), but not if both replicas were away around it, as in 1 of 100 generated pairs. Each of the five that 600 seeds had has two restarts within a minute, and a fall that neither replica saw. That is [what a fast clock looks like](../../limits/an-older-folder-hides-scrapes-after-a-reset.md).
A good scrape that has the very timestamp of the other's failure was passed over too. A script shows it now, on time or in a backlog.
A third kind, a scrape just before the owner's hole, [is mended](../../decisions/pairs/backlogs-beside-failures.md) but for about one generated pair in 500.

**Test.** `TestABacklogLeavesNoScrapeHiddenAndNoFailureNamed` has the third kind. `TestNoScrapeStaysHiddenIfBothReplicasWereAwayAroundARestart` shows the first, and is expected to fail. `TestAGoodScrapeAtTheVeryTimeOfTheOthersFailureIsShown` has the second.
