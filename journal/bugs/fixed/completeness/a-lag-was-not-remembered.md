# A series that was exposed late surprised answers each time

**How it showed.** A target dated a sample 52 s before its scrape, which arrived after a clean answer for that time. The same could happen at every later scrape.

**Found by.** A review of the known limits.

**Cause.** Only a series' usual delay and its newest sample could show that it lags.

**Fix.** A sample that comes in time, and is older than its series was taken to be complete, makes that a slow series for 255 scrapes.

**Test.** `TestASeriesThatHasOnceBeenExposedLateIsWaitedFor`.

**Cost.** Requests with a short `max_staleness` name such a host as delayed.
