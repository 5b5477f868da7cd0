# A busy cluster may never make up a short gap in pushes (open)

**How it showed.** 5,000 hosts pushed through eight Prometheus-like senders to three servers, which calm kept 60% busy on two cores. After 45 s without the gateway, the backlog grew for good.
Every dashboard failed, most pages never came, healthy hosts were named, and the servers called themselves full.

**Found by.** Independent tests on real processes.

**Cause.** A queue has one push in flight, with 1.4 s of its samples, so it gains only while acks come sooner. Two things kept them slower.

- A late piece of a scrape costs the shards several times what a punctual one does, since it is not gathered and its host is judged again and again. With all senders late, the cores carried half of the live rate.
- Repairs took a third of the servers' time, mostly for queries that were then refused, and were out of date at once.

**Fix.** Two changes were tried, and only the second is kept.

- While acks took over 500 ms, a gateway let only some late senders go, each with all its queues. Those were soon punctual and cheap.
- While a backlog waits for cores, repairs and backfills rest nine times as long as they have run. New steps and the repairs of rules' views rest three times as long, and the latter no longer queue behind the dashboards'.

Each row is one run, beside other work on the machine.

| build | scrapes owed, from 39,000, after 150 s |
| --- | --- |
| before | 87,000 |
| repairs give way | 105,000, on a busier machine: **that alone was no cure** |
| and senders go in turn | 48,000 |
| and rules' repairs rest three times as long, not once | none after 185 s |

**Why the turns were undone.** An independent test put 0.3 to 0.9 s of delay before an idle server. Twelve senders that had caught up in 20 s were now up to 122 s behind after 100 s, since uneven acks passed for overload.
And senders that could never catch up kept their turns, which starved healthy ones. After a minute without all servers, one run with turns had not begun to catch up four minutes later.
The next try should have the servers say that they lack cores, and take the turn from a sender that loses ground. The code is `convoy.go` of `1329bf26`.

**Test.** `TestRepairsRestOnlyWhileLateSamplesWaitForCores` and `TestARulesRepairWaitsForNoDashboards`. Rests of 7 and 31 times gained nothing that one run could show.
`TestSendersCatchUpWithinTwoMinutesThoughCoresAreShort` is expected to fail. It has a real gateway, but only a model of what the servers cost.

**What it cost.** While cores are short, more dashboards get a 429 during a backlog, and new steps can be a minute late.
