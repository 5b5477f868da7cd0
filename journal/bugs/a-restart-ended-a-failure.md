# A failure seemed to be over when its collector restarted

**How it showed.** In simulated time. A target with `honor_labels` was failing, and its collector was restarted twice. Its series, which are of another producer than its `up`, then counted as ended until the next scrape, so that a sum was clean without them.
So they did after one restart, if the target's file was from before the failure, as a power cut can leave it.

**Cause.** A collector tells of a failure by the time of its stale markers, and a batch that left one out said that it was over. But each run marks a failing series anew. If that marker was lost with its run, or re-dated, the next run told of a time that the shard did not know.

**Fix.** The shard keeps a stream's failures while it is told of one whose markers it lacks, and until a new epoch has had an interval and 10 s in which to scrape.

**Test.** `TestAFailureGoesOnThoughItsCollectorsLastMarkerWasLost` and `TestAFailureGoesOnThoughItsCollectorHasForgottenIt`.

**Cost.** It is part of format 5. Such a series that does not come back with its target is named for longer: for that time after an epoch has begun, and while another target of its producer is failing that dates all its samples.
