# An outage just after a reload is named a little late (open)

**How it showed.** In untidy seed 11700244 a reload moved a target's turn by 12 s. Its collector made one scrape and was stopped. The gap began 2 s after the first scrape that was missed, and a step in between was short and clean.

**Cause.** So that the move is no gap, the collector states two thirds of it as the interval: 18 s, and not 15 s. The roster keeps that until the next scrape, and begins a gap by it.

**Fix.** None has been tried. A note has room for one interval, and the roster needs both: the one that led to the scrape, and the one that follows it.

**Test.** `TestAnOutageJustAfterAReloadIsNamedFromItsFirstScrape`, which is expected to fail.
