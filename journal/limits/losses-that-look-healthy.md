# A pusher's loss is clean if a healthy sender could have sent the same (a limit)

**How it showed.** Five ways remain in which a pushed series lacks a sample and the answer is clean. Each has a healthy twin with the very same timestamps, here at an interval of 5 s.

| the samples | what was lost | the healthy twin |
| --- | --- | --- |
| 25, 31.5, 35 | the one of 30, and 31.5 is an extra one | the scrape of 30 was late |
| 14, 21.3, 28.7, 36 | one of four, with a jitter of over a quarter of the interval, or of over a tenth before it has had twelve samples in a row | a sender that sleeps after its work has slowed for a while |
| 25, 33, 38 | the one of 30, in a restart | a reload has moved the target's turn, as Prometheus's do |
| 25, 35, 45, and ten more | every other | the interval is now 10 s |
| 25, 400, 800, 830, 860 | those between the last three; the silences before are named | the interval was some minutes, and is now 30 s |

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** Remote write and OTLP carry no interval and no sequence number, so the timestamps are all that there is.

**Fix.** None is possible for these. Naming both twins would leave a gap for good after every late scrape, every reload and every change of interval, and withhold a healthy fleet's groups there.
The fourth is named for its first ten gaps, but for a series that was never regular only the first two make the interval. Where the turns can be counted, [they now are](../bugs/fixed/completeness/a-loss-beside-a-late-sample-was-clean.md).
A jitter of up to a quarter of the interval [is now told from a loss](../bugs/fixed/completeness/a-jittery-pusher-was-misjudged.md), once there are enough samples to fit a schedule to. A collector states its intervals, and has none of this.

**Test.** `TestALossThatAHealthySenderCouldHaveSentIsClean` shows that the first four pairs send the same bytes, and `TestLossesAfterTwoLongSilencesPassForANewInterval` the last. After only one long silence the losses are named: `TestLossesAreNamedJustAfterASeriesWasGivenUp`. Seed 16005350 of `tools/sim` met the fourth, as three long pauses.
