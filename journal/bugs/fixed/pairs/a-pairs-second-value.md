# A second value from one of a pair gets a 2xx, and not a 400

**How it showed.** A replica sent another value for a time that it had already sent. It got a 204 if it was the standby, or if its producer had since had a sample from the other replica. The first value stayed, and no answer changed.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** A saved sample does not say which replica it came from. The two stamp a sample alike, with different values, whenever the time is the target's own or that of a recording rule's step.

**Fix.** At first none. Without a replica for each saved sample, the second value and the other replica's sample are the same request to the same state. Refusing both would answer a healthy pair's backlog with 400s, which Prometheus logs and counts as lost samples. The standby's samples are not kept at all, so nothing could be compared with them.
What closed it is [a lane for each sender](../../../decisions/pairs/publishing.md), which keeps each replica's samples to compare with.

**Test.** `TestAPairsSecondValueForATimeIsRefused`.
