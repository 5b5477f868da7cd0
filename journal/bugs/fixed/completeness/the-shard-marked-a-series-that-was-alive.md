# The shard marked a series stale that its target still had

**How it showed.** A sum over a collector's downtime was clean without some of its series, for good. The collector had been killed between two batches of one large scrape, or had [re-dated its spool](../clocks/a-wrong-clock-at-the-start-cost-the-spool.md), which leaves out the series that targets have dated. Likewise, of two collectors that kept different series of one target, one that restarted while the other was cut off ended the other's.
It still did after the first fix, if the other was new or had lost its folder and was cut off within seconds. [The marker for a delayed request](a-series-in-a-delayed-request.md) made that likelier.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** [The shard's marker](series-that-goes-with-a-lost-folder.md) waited only for a seal an interval past the scrape that lacked the series. But that scrape may have been saved in part, and the next run seals before it has scraped anything. And a restarted twin looked like a collector that had taken the other's place.

**Fix.** The marker also waits until the collector has sealed a scrape of the target in its present epoch, which is sure to be whole. A stream remembers which others it has run side by side with, and which came after it, and never ends their series.
A scrape that failed is whole too, but shows nothing, and at first the series then seemed to have ended for all of the failure. Now its marker is at the failure's start. If the series has really gone since, [its marker is later too](a-series-that-goes-after-a-lost-sample.md).

**Test.** `TestTheShardMarksNoSeriesThatAnEarlierRunHasOnlyLost`, `TestAFailedScrapeDoesNotShowThatALostSeriesHasGone`, `TestACollectorThatRestartsDoesNotEndTheSeriesOfItsTwin` and `TestACollectorThatRestartsDoesNotEndTheSeriesOfANewerOne`.

**Cost.** A checkpoint of format 5 has a number more for each stream. A series that goes as its target moves between two collectors that have overlapped, and whose first has died, is named for five minutes. So is one that goes as its target moves back to an older collector.
