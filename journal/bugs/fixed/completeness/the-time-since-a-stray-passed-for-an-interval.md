# The time since a stray passed for a pusher's interval

**How it showed.** In seed 2091 of the simulation, a collector had sealed only 2:25, and its host had a later sample at 4:35. At 5:36 an answer named the host for a gap, but required it up to a watermark of 5:35, and did not call it absent.

**Found by.** [Two thousand seeds of the simulation](../../../checks/promise-check-14.md).

**Cause.** The first guess was that the oracle was wrong, since the collector had retired and a pusher had revived its host. Both had happened, and the oracle was right all the same.
The pusher had sent a stray into the collector's series at 0:30, and a sample of its own at 4:00. A stray promises nothing, and the gaps between strays were forgotten. But the gap from the last stray to that sample was learned.
So the series was awaited for 210 s, and so was the pusher's next new series, which borrows its sender's interval. Without the stray, the host is named after 25 s. With it, a dead pusher's last value stood in clean answers for minutes.

Seed 1449 had been listed as the limit that pauses pass for an interval. It was this bug too, with a gap of 74 s.

**Fix.** The time since a stray is no interval if it has room for another of the sender's samples. A shorter one is still learned, since a Prometheus on a collector's machine has a first scrape that passes for a copy.

**Test.** `TestAnOldStrayDoesNotPutOffTheNamingOfAPusher` plays one pusher with and without the stray. `TestTheTimeSinceAStrayIsNoInterval` has both seeds.
