# A series that goes just after its collector has lost its sample ends too early (open)

**How it showed.** In simulated time. A collector was killed between two batches of one large scrape, and came back without its folder. A series of the second batch had gone meanwhile. A sum over the downtime lacked it, and named nobody.

**Cause.** [The shard's marker](the-shard-marked-a-series-that-was-alive.md) is at the first scrape that lacked the series. A batch does not say that it has only a part of a scrape.

**Fix.** None yet. The shard gets the same if that scrape was whole and the series had gone. A marker at the first scrape of the new epoch would be safe in both, but would name every series that has really ended for all of a spool that follows. A full fix has the collector say which scrapes it has divided.

**Test.** `TestASeriesThatGoesJustAfterItsSampleWasLostIsNamedForThat` in `internal/query`, which is expected to fail.
