# A collector that starts without the cluster can save its first scrapes at the wrong times (a limit)

**How it showed.** By reading, in two ways. Its machine is paused for over 10 s, with all clocks standing still, before it has reached the cluster: the scrapes from before the pause are moved later by as much. Or its clock is wrong until the machine reboots, and right from then on, all within the outage: the scrapes of the first boot are sent as they were dated.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** The cluster's first reply says only how far off the collector is now. A pause looks like [a clock that was behind](../bugs/fixed/clocks/a-wrong-clock-at-the-start-cost-the-spool.md), and a reboot takes away [the uptime that would check an earlier run](../bugs/fixed/clocks/a-misdated-spool-was-sent-by-the-next-run.md).

**Fix.** The true times cannot be found, since in each pair of histories the collector has read the same from every clock. Dropping the scrapes in both would lose those of every host that boots with a slow clock during an outage, or that reboots twice in one, and either is far commoner.
The cluster knows no more, since it has heard nothing from the collector in that time, and a second server's word is the same as the first's.
So a spool that is moved later is saved, and its time is named. No clean answer then has a sample that a pause has misdated. That costs a host that boots with a slow clock during an outage a warning for that time. Hosts with right or fast clocks pay nothing.
The second way stays clean. To name it would name every host with a right clock that starts and reboots within one outage.

**Test.** `TestAPauseBeforeTheFirstContactIsCorrectedLikeASlowClock` and `TestTheSpoolOfAClockThatWasSlowUntilARebootIsSentLikeAnyOther` show that the readings are the same, and pin what is done. `TestAMendedSpoolHasEverySampleAtItsTimeAndWithItsProducer` shows the naming.

**Reopened.** This was listed as a limit. Equal bytes show only that two histories get the same answer, and not that it must be this one.

**Why it is a limit.** A review of every open loss and wrong answer found that this breaks no promise, or cannot be helped. No clock ever had the true time, and Prometheus would save the same. Its twin holds: the records are equal.
