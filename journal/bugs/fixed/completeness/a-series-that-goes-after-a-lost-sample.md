# A series that went just after its collector had lost its sample ended too early

**How it showed.** In simulated time. A collector was killed between two batches of one large scrape, and came back without its folder. A series of the second batch had gone meanwhile. A sum over the downtime lacked it, and named nobody.
So it did if a series that its target dates had gone during a spool that was then [re-dated](../clocks/a-wrong-clock-at-the-start-cost-the-spool.md), or if its timestamp stood still during a spool in an older format, which has no notes. A collector writes one when it starts during an outage.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** [The shard's marker](the-shard-marked-a-series-that-was-alive.md) was at the first scrape that lacked the series, and nothing said whether all of that scrape had been saved.

**Fix.** A scrape counts as whole once a later batch of its epoch has moved the seal past it, which only the last of a divided batch does. A spooled batch has no seal, so it says if it was divided, has lost series to re-dating, or has lost such notes.
If the scrape is not known to be whole, the marker is at one of the present epoch, and the time before it is a gap.

**Test.** `TestASeriesThatGoesJustAfterItsSampleWasLostIsNamedForThat`, `TestAPartialSpoolDoesNotShowWhenASeriesWent`, `TestASeriesInTheLostHalfOfAScrapeIsNotTakenToHaveGone` and `TestASpoolWithoutItsNotesDoesNotShowWhenASeriesWent`.

**Cost.** It is part of format 5. A spooled batch says so by its sequence number, which version 0.2 ignores, and which its collectors do not set. A forgotten series that had really gone is named for a gap if its collector's
epoch ends before that scrape is sealed, or if the scrape came from the spool in such a batch. The gap ends within two intervals of the next epoch's first scrape.
