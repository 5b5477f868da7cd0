# A loss just after a first scrape was clean if the series had other labels than its up

**How it showed.** In untidy seed 11601155 a Prometheus with `honor_labels` lost the second and third samples of a series, and nobody was named.

**Found by.** The simulation, or another of the project's random tests.

**Cause.** A short first gap is a hole only if the series is scraped, and only an `up` with its labels showed that.

**Fix.** So does one of its producer's first 16 targets that has its interval, and a turn at the time of its first sample.

**Test.** `TestALossJustAfterAFirstScrapeIsNamedWhateverTheSeriesLabels`, and the seed in `TestSeedsOfAFleetThatOnceFailed`.

**Cost.** It takes format 5.
