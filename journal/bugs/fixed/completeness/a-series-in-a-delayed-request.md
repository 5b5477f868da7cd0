# A series that only a collector's delayed request had was named for five minutes

**How it showed.** A collector's request was held up in the network, and the collector came back with an empty folder. The old request landed after the new run's batches, with a series that no server had seen and that had gone since.
The healthy host was named as absent, and its groups were withheld. Answers that were given had the series' last value, and named the host.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** [The shard marks a series](the-shard-marked-a-series-that-was-alive.md) when a collector resumes with a scrape that lacks it. The series was unknown then, and no later batch resumes.
And the late request made the two runs look like collectors that work side by side, neither of which ends the other's series.

**Fix.** A stream remembers when its epoch began. Another has run beside it only if that has sealed a later time. If a batch has a series' last sample, and a later epoch has already saved newer scrapes of its target,
the series is taken to be [lacking since some time that is not known](a-series-that-goes-after-a-lost-sample.md). So its marker is at a whole scrape of that epoch, and the time before it is a gap.

**Test.** `TestASeriesThatOnlyADelayedRequestHasIsEnded`, `TestASeriesOfACollectorThatOutlivedTheStartOfAnotherIsNotEnded` and `FuzzAForgetfulCollectorLeavesNoCleanAnswerShort`.

**Cost.** A checkpoint of format 5 has a number more for each stream. The series is still named until the old run has been silent for 10 s, since only that tells it from a second collector.
