# A scrape that never came could end a series, whose gap was then not named

**How it showed.** A collector's clock was minutes wrong, so a stretch of its samples was refused, and one of its series ended meanwhile without its stale marker getting through. The shard then marked that series stale at the first turn of the stretch, though it had lived for three more minutes. Queries of that series stopped naming the host for those minutes.

**Found by.** The simulation, in seeds 40000028, 40000292 and 40000354.

**Cause.** A series whose labels fit no `up` is judged by a witness: another series that was scraped beside it. The witness's turns were worked out backwards from its newest sample by its interval, straight through its own holes.

**Fix.** A turn in one of the witness's absences shows nothing. Without another proof the series stays named until it lapses.

**Test.** `TestAScrapeThatNeverCameEndsNoSeries`.
