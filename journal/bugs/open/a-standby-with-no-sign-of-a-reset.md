# A standby with no sign of a reset is hidden (open)

**How it shows.** The leader sees a reset and then stops. The standby was away from before the reset until after the leader's last scrape, and sees no fall. Its scrapes of that counter are hidden and named, for up to `--max-ahead` and an interval.

**Found by.** Reading, while fixing [a missed reset](../fixed/pairs/pair-hid-a-counter-after-a-missed-reset.md).

**Cause.** The standby's values are above the leader's last. So are those of a replica whose clock is fast, and which has that reset ahead. Showing the latter would count the reset twice.

**Not fixed.** `lastInStep` needs a reading or a fall that both replicas share, and here there is none. What is left to try is to publish the hidden scrapes once the standby has gone on for that long without a fall.

**Under one sender a turn** its whole scrapes are hidden. Two lanes that have lately read the counter in step are now ordered by their clocks. What is left is lanes with no such readings, or two readings within a step of each other or of a reset.

**Test.** `TestAStandbyThatHasNoSignOfAResetCanTakeOver`, which is expected to fail.
