# An outage just after a reload was named late

**How it showed.** In untidy seed 11700244 a reload moved a target's turn by 12 s. Its collector made one scrape and was stopped. The gap began 2 s after the first scrape that was missed, and a step in between was short and clean.

**Found by.** The simulation, or another of the project's random tests.

**Cause.** So that [the move is no gap](reload-moved-a-targets-turn.md), the collector stated two thirds of the wait as the interval: 18 s, and not 15 s. The roster kept that until the next scrape, and began a gap by it.

**Fix.** A note has both intervals: the one that led to its scrape, if that is longer, and the target's own. The first only judges the wait that is over.

**Test.** `TestAnOutageJustAfterAReloadIsNamedFromItsFirstScrape` and `TestTheScrapeAfterATargetsTurnHasMovedIsDueAtItsUsualInterval`.

**Cost.** Version 5 of a batch, in format 5. Only such a note is longer than in version 4, which was in no release.
