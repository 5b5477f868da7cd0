# A target with `track_timestamps_staleness` was clean and absent for seconds as it moved to a Prometheus

**How it showed.** A collector and a Prometheus or a pair scraped 40 targets every 5 s, and the collector then let them go. 12 were missing from clean answers for 2 to 4 s, also in the history.

**Found by.** A tester of [the fix that dates a removal's markers sooner](a-removed-target-ended-late.md). It came with that, and was never released.

**Cause.** A collector says in a note that such a series has ended, and sends the marker some seconds later. The note makes the series that collector's again, even if a pusher's newer sample has come first. The marker was then not dropped as that of a move. Nor was the time until the next sample named, since that sample had come already.

**Fix.** Such a marker is dropped if a pusher has the series, and that has a sample which is as new. In a run like the first, no target had a hole.

**Test.** `TestATargetWhoseTimestampsAreTrackedMovesToAPrometheus`.

**Cost.** It is part of format 5.
