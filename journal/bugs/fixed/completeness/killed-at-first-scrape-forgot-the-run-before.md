# A collector that was killed at its first scrape forgot the run before

**How it showed.** A series went while a collector was down, and the collector was killed again just after its first scrape. The series got no stale marker, and its host was named for five minutes.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** That scrape overwrote the target's file, and the earlier series were taken over only at the next review, up to a second later.

**Fix.** A target takes over those of its own file as soon as it is met.

**Test.** `TestACollectorThatIsKilledAtItsFirstScrapeRemembersTheRunBefore`.
