# A pair hid a counter after a reset that its standby had missed

**How it showed.** A target restarted twice while the standby was away. When the leader stopped 90 s later, none of the standby's scrapes were shown, and the gap was named.

**Found by.** An independent test of recorded histories.

**Cause.** `joinsAfterReset` wanted as many falls of the new lane as of the old. One that was away never has them.

**Fix.** A lane may have fewer if it lacks a scrape, no clock is seen to be fast, and `lastInStep` finds that it agrees with the old lane since that one's last fall. Agreement alone is not enough: two resets that are as far apart as the clocks give the same readings.

**Test.** `TestAStandbyThatMissedAResetCanTakeOver`.

**Cost.** A reset could show twice if a lane lacks a scrape, two resets are about as far apart as the replicas' clocks, and neither clock is seen to be fast.
