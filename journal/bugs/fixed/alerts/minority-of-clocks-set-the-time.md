# Two wrong clocks of five set the time after a reboot, and so muted every page

**How it showed.** Five servers rebooted, and two whose clocks were 2 hours ahead came up first. The next two took that time. With all clocks right again, four waited for it, and no page was sent.

**Found by.** The outside review of 0.2.

**Cause.** Two clocks that agreed were a quorum for the first estimate, in a cluster of any size.

**Fix.** It takes at least half of all the servers.

**Test.** `TestTwoWrongClocksOfFiveThatComeUpFirst` in `clock`.

**Cost.** After all of five or more servers have rebooted, none serves until half are up.
