# After one odd gap, a pusher's losses were clean and its new interval was a gap for good

**How it showed.** One scrape was 0.3 s late at an interval of 5 s. Samples that were lost in the next 15 s were not named, and a sender that then kept losing them was clean. The same held for a series with three samples, and for losses of under 70 s after a first scrape. A reload from 10 s to 30 s left a gap for good in one case of five.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** A series was held to its interval only if its last three gaps were alike at the moment of a long one. A reload moves the schedule, so the long gaps mostly follow an odd one.

**Fix.** Any odd gap of a regular series puts its pace in doubt, and it is held to the former interval until it is regular again. A new interval also takes back the gap that led to it. A scraped series' second gap shows whether its first skipped scrapes.

**Test.** `TestLossesAreNamedThoughTheSeriesIsNotRegularJustThen`, `TestAReplicaThatWasNeverRegularIsHeldToItsShortestGap` and `TestAChangedIntervalLeavesNoGap`.

**Cost.** It takes format 5. A series that ends within ten samples of a doubled interval keeps those gaps.
