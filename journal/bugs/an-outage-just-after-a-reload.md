# An outage just after a reload is named a little late (open)

**How it showed.** In untidy seed 11700244 a reload moved a target's turn by 12 s. Its collector made one scrape and was stopped. The gap began 2 s after the first scrape that was missed, and a step in between was short and clean.

**Cause.** After the moved scrape the roster has an interval of 18 s for the series, and not 15 s, until the next. That is two thirds of the gap that the move left. Where it comes from has not been traced.

**Fix.** None has been tried. The gap should begin by the target's real interval.

**Test.** `TestAnOutageJustAfterAReloadIsNamedFromItsFirstScrape`, which is expected to fail.
