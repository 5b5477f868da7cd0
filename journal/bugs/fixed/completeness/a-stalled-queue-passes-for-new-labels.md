# A series that both replicas send late can pass for one that has got new labels

**How it showed.** One replica begins a new series of a metric, while the queue that has another series of that metric is over 15 s late in both replicas.
The late value is then missing from the default view for good. Its time is named as a gap, and `__sender__` reads it.

**Found by.** `TestQueuesThatStall`, in 9 of 800 targets. In eight, no series was new, but the stall was in the scrape with which the pair took over from another sender. One lost 65 values of 100.

**Cause.** The splice takes the new series for the old one under new labels, and publishes a stale marker at the time of that scrape. A published sample was never replaced.

**Fix.** A series that a replica's first scrape lacks, with nothing in its place, is now waited for a minute, and named meanwhile. That mended the eight. The ninth took the same wait for a series that is overdue in the replica, or that it has never sent and that is overdue in all the others. After a longer stall, the value replaces the marker [by a deletion](made-up-samples-pass-for-real-ones.md).
If the other replica's backlog comes first, that supplies the scrape, and the seconds from the marker to the next value stay named.
Replacing a marker that the other replica had sent ended cuts in `TestWorlds`, and replacing one that was made up for the other's scrape mixed two views. Neither gives way.
Writing no marker if the target's `up` had that scrape mended none of the nine. Dating the marker a millisecond sooner let the value in, but left it unnamed while it waited, which is worse.

**Test.** `TestAValueThatBothReplicasSendLateBesideANewSeriesIsShown`. `TestAValueThatAPairSendsMinutesLateReplacesTheSplicesMarker` has a longer stall.

**What more seeds found.** Two of 1,600 then failed.

- In 1069 clean answers lacked a replica's second value, which came late and waited for the other replica. That value is what shows the interval, so it passed for no turn when it was offered, and the verdict was not worked out again. It now is.
- In 743 a new series of the pair's second scrape is still waiting when both replicas have had it acknowledged. The producer is named as absent then, and the value is published later. That is left.
