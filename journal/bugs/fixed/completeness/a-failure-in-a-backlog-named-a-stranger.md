# A target's failure in a backlog, or a restart, named an unrelated host whose series ended in that millisecond

**How it showed.** The recorder's seed 160001 named a healthy host as `failing`. A second run of that seed did not.

**Found by.** An outside run of the recorder on 0.5.

**Cause.** The recorder's label for the breach, a marker before its `up`, misled: that host has no `up`. The seed has one replica of a pair scrape on whole seconds, like six senders whose series end all the time. So endings met that target's failures [in the same millisecond](an-ending-in-the-millisecond-of-a-failure.md).
The target states its count, which should have shown that it has no other producer's series. That proof was skipped in two ways. It was asked for before the request's samples had extended their series, so a backlog that had the last good scrape too never met its count. And a lane from a checkpoint showed all its failures, unasked.
Both were reproduced in a test. Which of them the recorded run met is not known.

**Fix.** The count is compared once the request is in, and also after a checkpoint.

**What is left.** A failure that follows a lost scrape proves nothing, since that scrape may have had other producers' series. That is the limit in the entry above.

**Test.** `TestAnEndingIsCleanBesideSuchAFailureThatCameInABacklog` and `TestAnEndingStaysCleanBesideSuchAFailureAfterARestart`.
