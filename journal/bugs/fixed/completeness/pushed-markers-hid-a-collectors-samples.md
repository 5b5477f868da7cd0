# A Prometheus that let go of a target hid the samples of its new collector

**How it showed.** A target was given to a collector, and then taken from a Prometheus that pushes. Its series dropped out of clean answers for up to an interval.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** The Prometheus's stale markers were saved between the collector's samples. Only a collector's were dropped for that.

**Fix.** A pushed marker is dropped if a collector is scraping its series at about that time. The collector marks the series itself when it goes. One that may be a copy of the collector's own is kept, and so is one for a series that the collector has not had since its restart.

**Test.** `TestAPrometheusThatLetsGoOfATargetHidesNoSamplesOfItsCollector`, and seeds 91000541 and 92002839 in `TestSeedsThatFoundBugs`.

**Cost.** Such a marker is acknowledged and not saved. This needs format 5.
