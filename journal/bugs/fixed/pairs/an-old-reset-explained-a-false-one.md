# A reset from before a replica's start let a false one through

**How it showed.** One replica saw a counter reset, and the other, whose clock was 20 s behind, began just after that. A minute later it filled a scrape that the first had missed. The published counter fell from 691 to 640, and a clean `rate` took that for a reset.

**Found by.** A developer, in one of 900 worlds of the family `resets`.

**Cause.** A fall between two lanes was allowed if the second had fallen lately, since the first may not have seen that reset yet. But a lane that began after the reset has no fall either.

**Fix.** An earlier fall explains nothing if the first lane's reading is below the value that fell. The sample is then left out, and its time is named.

**Test.** `TestAResetFromBeforeAReplicasStartExplainsNoLaterFall`.

**Cost.** A failover at a true reset leaves a named gap if the old replica's clock is ahead by over an interval.
