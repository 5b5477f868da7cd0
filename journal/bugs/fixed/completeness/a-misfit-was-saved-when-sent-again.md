# In a move, a push that was sent again brought the false counter reset back

**How it showed.** A Prometheus and a collector both scraped a slow target. The answer to a push was lost, as when a server is killed. After the retry a clean `rate` was 5,000,000 where it should have been 1,000.

**Found by.** A tester of [the fix for two senders](../pairs/two-senders-faked-a-counter-reset.md).

**Cause.** A push was held against the saved samples only if its series' newest was the collector's. By the retry that was the pusher's own, so the sample that had been left out was saved.

**Fix.** While a pusher and a collector both scrape, a push from before its series' newest sample is held against the saved ones too, [if the series is a collector's](a-move-cost-other-jobs-their-late-samples.md).

**Test.** `TestAChangeOfSenderIsNoCounterReset`, with senders that retry.

**Cost.** It takes format 5. Such a push reads up to 16 intervals of each series for which it has a sample that is not saved yet.
