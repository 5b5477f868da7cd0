# A quiet counter hid whole scrapes around its target's restart

**How it showed.** A target restarted near a failover. In 167 of 600 generated pairs, good scrapes stayed hidden and named.

**Found by.** A recorder of histories, and a review of the design.

**Cause.** One replica read a quiet counter as 0 and then 1, and the other only as 0. Neither saw it fall, so it looked like scrapes in the wrong order.

**Fix.** A busy counter that shows one restart speaks for the quiet ones. Only a turn that would have been withheld pays for that.

**Tried.** Allowing any number of restarts faked a reset in 1 of 300 pairs.

**Test.** `TestPairsThatReadAMixedPage`, and the script `pairs/seams.txt`.
