# A series that went while its collector lost its folder was named for five minutes

**How it showed.** A collector came back with an empty, old or damaged `--dir`, and a series had left its target meanwhile. The healthy host was named as absent, and the series' groups withheld, for five minutes. A restore that lost a stale marker did the same, and so did the upgrade of a collector from 0.2. If the target was failing, a series of another producer than its `up` ended after that time, and was then no longer named.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** Only the collector's files said which series a target had, so nobody wrote the marker. Ending the series without one would have left its last value in clean answers.

**Fix.** The shard writes it. It notes a series that was in one scrape, to the millisecond, and is not in the next. Once the collector has sealed an interval beyond that, and any other collector of the series is silent, the marker is dated at that scrape, whose `up` says whether the series has ended or is failing. [A scrape that was saved in part, or one of a collector that has run beside the series' own, proves nothing.](the-shard-marked-a-series-that-was-alive.md)
[A pushed series gets no marker](a-restore-loses-a-pushed-marker.md).

**Test.** `TestASeriesThatGoesWhileItsCollectorLosesItsFolderEnds`, `TestASeriesEndsWhateverTurnItsTargetGetsWithANewFolder`, `TestASeriesEndsThoughItsCollectorLosesItsFolderTwice`, `TestASeriesWhoseMarkerARestoreHasLostEnds`, `TestATargetsScrapeDoesNotEndTheSeriesOfAnother` and `TestACollectorDoesNotEndTheSeriesOfAnotherThatHasTheSameTarget`.

**Cost.** It is part of format 5. This stale marker is the one sample that no sender has sent. The series can be named until the marker is written, about an interval after the first scrape that lacked it. One that its target dates gets a marker even without `track_timestamps_staleness`.
