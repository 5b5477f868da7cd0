# The time after a scraped series' first sample was judged by a guess

**How it showed.** A collector that was down for 25 s left no gap in a series that had had one scrape. A healthy job with an interval of 80 s, beside a quick one, had a gap in each new series.

**Found by.** The outside review of 0.2.

**Cause.** The shard learned an interval only from two samples, and until then went by a minute, or by the producer's shortest.

**Fix.** A collector states its target's interval with a series' first sample, and with any that comes out of turn.

**Test.** `TestAGapAfterAFirstScrapeIsJudgedByTheTargetsInterval`.

**Cost.** It needs format 5.
