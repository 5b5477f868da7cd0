# A healthy target that took 45 s to answer paged as a dead host

**How it showed.** `up == 0` fired though every saved `up` was 1, and queries for its series were refused.

**Found by.** The outside review of 0.2.

**Cause.** A scrape in flight holds the seal, and a producer was overdue 10 s after its seal, though its batches kept coming.

**Fix.** A batch says how far a scrape holds its seal back. The shard takes that as a delay, as it does for a late sender, up to five and a half minutes.

**Test.** `TestASlowScrapeMakesNobodyAbsent`, `TestASealHeldThroughASuspensionIsNoDelay`.

**Cost.** It needs format 5. Answers that could match such a target wait for its scrape, within their `max_staleness`, where they used to name it after 10 s. That includes a target that hangs until its `scrape_timeout`.
