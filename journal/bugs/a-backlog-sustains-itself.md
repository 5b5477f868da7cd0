# A cluster that is short of cores can take over two minutes to make up a gap in pushes (open)

**How it showed.** 5,000 hosts pushed through eight Prometheus-like senders to three servers, which calm kept 60% busy on two cores. After 45 s without the gateway, the backlog grew for good.
Every dashboard failed, most pages never came, healthy hosts were named, and the servers called themselves full.

**Found by.** Independent tests on real processes.

**Cause.** A queue has one push in flight, with 1.4 s of its samples, so it gains only while acks come sooner. Two things kept them slower.

- A late piece of a scrape costs the shards several times what a punctual one does, since it is not gathered and its host is judged again and again. With all senders late, the cores carried half of the live rate.
- Repairs took a third of the servers' time, mostly for queries that were then refused, and were out of date at once.

**Fix.** In part. After a gateway's outage, the backlog now shrinks.

- While acks take over 500 ms, a gateway lets only some late senders go, each with all its queues. Those are soon punctual and cheap. A gateway that has just started now knows a late push as late.
- While a backlog waits for cores, repairs and backfills rest nine times as long as they have run. New steps and the repairs of rules' views rest three times as long, and the latter no longer queue behind the dashboards'.

Each row is one run, beside other work on the machine.

| build | scrapes owed, from 39,000, after 150 s |
| --- | --- |
| before | 87,000 |
| repairs give way | 105,000, on a busier machine: **that alone was no cure** |
| and senders go in turn | 48,000 |
| and rules' repairs rest three times as long, not once | none after 185 s |

**Test.** `TestSendersCatchUpOnAClusterThatCouldNotTakeAllTheirPushesLate`, `TestSendersCatchUpTogetherOnAClusterThatIsOnlyFarAway`, `TestRepairsRestOnlyWhileLateSamplesWaitForCores` and `TestARulesRepairWaitsForNoDashboards`.
`TestSendersCatchUpThoughTheClusterWasSlowerAtFirst` and `TestASenderWhosePushesFailHoldsUpNoOther` show two faults of the first version.

**What is left.** It takes three to four minutes, where two are promised, and rules over the whole fleet wait meanwhile. Rests of 7 and 31 times gained nothing that one run could show: applying the late pieces is then most of the work.
`TestSendersCatchUpWithinTwoMinutesThoughCoresAreShort` is expected to fail. It has a real gateway, but only a model of what the servers cost.
**After a minute without all servers, one run had not begun to catch up four minutes later.** The machine was busy, and acks took 5 to 15 s. The servers seemed to be replaying their logs for much of that time. Slow failures then let more senders go, which has been changed, but not run again.

**What it cost.** The last sender falls further behind before its turn. While cores are short, more dashboards get a 429 during a backlog, and new steps can be a minute late.
