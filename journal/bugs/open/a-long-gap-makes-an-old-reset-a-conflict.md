# A long gap makes an earlier reset of a counter a conflict (open)

**How it showed.** A pair failed over on 0.3, and a counter was reset. Soon after the upgrade, both replicas lost 100 s. The reset, which had been clean, was then a `conflict`.
A restore did the same, and once withheld a point. The values were right. A lone pusher whose turns have moved shows it without an upgrade.

**Found by.** A tester of upgrades and restores.

**Cause.** `roster/unlabelled.go` looks for a second schedule within twice a series' last two gaps. After a long gap that reaches far back, to where the turns had moved. Each fall of a counter in that reach is then taken for two senders' readings.

**Fix.** None has been tried. A shorter reach must still name the falls of two real senders that come back from an outage.

**Test.** `TestALongGapLeavesAnEarlierResetClean` is expected to fail.
