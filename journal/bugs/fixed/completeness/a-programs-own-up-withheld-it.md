# An OTLP program with a gauge `up` of 0 was withheld

**How it showed.** While that gauge was 0 for one of its dependencies, a series that it left out never ended. The punctual program was named as absent.

**Found by.** An independent test of [the fix for overtaken exports](overtaken-exports-hid-a-failure.md), which had caused it.

**Cause.** Any `up` of 0 passed for a failed scrape.

**Fix.** It does only if no series but a scraper's own came with it.

**Cost.** None.

**Test.** `TestAProgramsOwnUpOfZeroKeepsNoSeriesFromEnding`.
