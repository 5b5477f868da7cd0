# A target that moved from a Prometheus to a collector kept a gap that lacked nothing

**How it showed.** Once the Prometheus had stopped, 18 of 200 healthy hosts were named as `gap` for good, though the collector had every scrape.

**Found by.** A tester of the clients and connectors.

**Cause.** While both scraped, the time from one's scrape to the other's passed for the interval. The collector's first whole interval was then a missed scrape.

**Fix.** While a target is known to have two scrapers, the gaps before and after a pushed sample between two of the collector's count as one. After two pushes in a row, the gap to the collector's next sample does not count at all.

**Test.** `TestATargetThatMovesFromAPusherHasNoGap`.

**Cost.** It takes format 5.
