# A failure seemed to be over when its collector restarted

**How it showed.** In simulated time. A target with `honor_labels` was failing, and its collector was restarted twice. Its series, which are of another producer than its `up`, then counted as ended until the next scrape, so that a sum was clean without them.
So they did after one restart, if the target's file was from before the failure, as a power cut can leave it.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** A collector tells of a failure by the time of its stale markers, and a batch that left one out said that it was over. But each run marks a failing series anew. If that marker was lost with its run, or re-dated, the next run told of a time that the shard did not know.

**Fix.** The shard keeps a stream's failures while it is told of one whose markers it lacks, and until a new epoch has had an interval and 10 s in which to scrape.
At first that kept all of them, so one failure without markers had every later one named for as long as it lasted. A failure that began over a minute into the epoch is now over when its collector says so.

**Test.** `TestAFailureGoesOnThoughItsCollectorsLastMarkerWasLost`, `TestAFailureGoesOnThoughItsCollectorHasForgottenIt` and `TestAFailureIsOverThoughAnotherOfItsCollectorHasNoMarkers`.

**Cost.** It is part of format 5. Such a series that does not come back with its target is named for longer, if its failure began before an epoch's second minute: for that time after the epoch has begun, and while another target of its producer is failing that dates all its samples or has a second collector.
