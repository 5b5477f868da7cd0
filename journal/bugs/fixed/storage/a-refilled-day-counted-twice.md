# A day that was given up and refilled counted twice once its object was put back

**How it showed.** A moved day's object was missing, and was given up. An import of the pair's other replica filled the hole. Once the object was back, an hour had 120 scrapes for 60, and the next move made that final. No release had it.

**Found by.** An independent test of the operator's tools.

**Cause.** [Giving up keeps the object](one-server-gave-up-a-sound-day.md). A late sample is compared with it only as it arrives, and it then found nothing there.

**Fix.** For a day that was given up, reads and the next move make that comparison again. The object's samples stand, and the disk's count only where it has none.

**Cost.** Such a day's series are decoded twice if they also have samples on the disk, until the day has moved again.

**Test.** `TestADayThatWasRefilledCountsEachScrapeOnceWhenItIsPutBack` in `query`.
