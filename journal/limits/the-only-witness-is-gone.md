# A collector that starts alone with a wrong clock can lose scrapes (a limit)

**How it showed.** It dropped the series that their targets date, and all its scrapes if it was restarted or suspended before the cluster was back. The gap was named.

**Found by.** A review of what the documents and tests admit.

**Cause.** Only the process itself knew which series were dated by their targets, and its monotonic clock stood still in a suspension.

**Fix.** Each batch's notes tell those series. Their timestamps stay, as they do under a right clock, and the times of their scrapes move. Until it has been told the time, a collector drops none for being a minute ahead.
Its clock counts suspensions by the uptime. An earlier run of the same boot is moved by the difference between the two runs' times of that boot.

Two cases are left. After a reboot nothing says how far off an earlier run was. And Prometheus's scrape loop drops a timestamp that is ten minutes ahead of the wall clock before Vouch sees it.

The first has a proof. A clock that is slow in both boots leaves the same records as one that was right, and became slow in the reboot. To move both spools by the second run's error would save the right one's scrapes at times when none was made.
The second was not attempted. The limit is a constant in that loop, so it takes a fork, or rewriting the timestamps in every format of exposition.

**Test.** `TestAClockThatIsSlowInTwoBootsLooksLikeOneThatTheRebootMadeSlow`, `TestRedatingMovesAllButWhatTargetsHaveDated`, `TestAMendedSpoolHasEverySampleAtItsTimeAndWithItsProducer`, `TestTheSpoolOfAnEarlierRunThatWasWrongAndAloneIsCorrected` and `TestACollectorThatIsAloneCountsASuspensionAndNoStepOfItsClock`.
On real processes, clocks five minutes ahead and behind kept every dated sample across a restart. `TestAMisdatedSpoolIsDroppedAfterAReboot` pins the limit.

**Cost.** Before the first contact, one timestamp that is minutes ahead hides its series' samples until then, as in Prometheus. They are named.

**Why it is a limit.** A review of every open loss and wrong answer found that this breaks no promise, or cannot be helped. Those scrapes were never acknowledged, and the gap is named. Its twin holds: both runs leave equal records.
