# The time between an import and a self-dated series' first scrape was not named

**How it showed.** The simulation's untidy fleets found it. A series' history was imported, and ended minutes before a collector first scraped it. Answers about those minutes were clean.

**Found by.** The simulation, or another of the project's random tests.

**Cause.** A series with timestamps of its own is judged by the time of its last scrape. For one that no collector had told of yet, the roster took the time at which its last sample had arrived.

**Fix.** If that sample is older than an interval and its lag explain, its own time counts.

**Test.** `TestTheTimeBetweenLateHistoryAndAStampedSeriesFirstScrapeIsAGap`, and two seeds in `TestSeedsOfAFleetThatOnceFailed`.
