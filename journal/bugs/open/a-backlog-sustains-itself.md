# A busy cluster can take over two minutes to recover from a short gap in pushes (open)

**How it showed.** 5,000 hosts pushed through eight Prometheus-like senders to three servers, which calm kept 60% busy on two cores. After 45 s without the gateway, the backlog grew for good.
Every dashboard failed, most pages never came, healthy hosts were named, and the servers called themselves full. Pairs of senders had [causes of their own](../fixed/pairs/a-backlog-of-pairs-sustains-itself.md).

**Found by.** Independent tests on real processes.

**Cause.** A queue has one push in flight, with 1.4 s of its samples, so it gains only while acks come sooner. Several things kept them slower.

- A punctual scrape's 16 pieces are gathered after their acks. A late piece must be stored first, so each went the whole way alone. The queues also drifted apart, and a host was judged again and again with half a scrape. A late scrape cost about seven times what a punctual one did.
- A lag that did not shrink was learned as the sender's usual delay. The host then counted as live and delayed, and was judged twice for each scrape.
- A backlog was over its hosts' usual rates, which a restarted process does not even know. So it got only what was to spare.
- Repairs, rules and queries took the rest. A rule's step is dear while some of its hosts are behind, and the queries were refused in the end.

**Fix.** In part: the backlog now shrinks, and every page comes. A server is *pressed* while late samples wait for its cores, and says so in its replies. Only the first change applies at other times too.

- A shard gathers the late pieces of one record, and stores them before any of their verdicts. After an outage, while answers wait for a host, its pieces are gathered as usual. Absent hosts' timers rest.
- A gateway sends each sender's late pushes as a *convoy*: one request at a time with all its queues, which keeps them in step. No sender waits for another.
- If a convoy's ack is too slow for the sender to gain, the gateway reports that the cluster is holding it up. Live hosts are then waited for, and no delay is learned.
- A known host's late pieces are within its quota.
- Repairs and backfills rest nine times as long as they have run. New steps, rules and their repairs rest three times as long. A rule that is over a minute behind waits up to another for the backlog to end.
- A query whose repair will not begin in time is refused at once.

A rule that is catching up also backs off, to 10 s, while its summaries are missing.

Each row is one run on two cores, of which calm took 70 to 80%. Other work shared the machine, and like runs differed by half. So no row shows what one change gains alone.

| build, each with those above | gap | result |
| --- | --- | --- |
| repairs give way, and nothing else | 45 s | 0.4 times the live rate; 107 of 125 pages never came |
| no quota at all | 45 s | 0.4 to 0.9 times |
| gathering within a record | 45 s | 0.3 to 0.7 times: **no gain by itself** |
| convoys | 45 s | 2 to 3 times; dashboards were back after 85 s |
| the same with quotas, whether or not late pieces were exempt | 60 s | 1.7 times at first, and then often under 1 |
| no delay is learned; 4,400 hosts from here on | 60 s | 2.5 times at first, and 1.1 once rules took a third of the cores |
| rules rest | 60 s | drained after 130 s |
| late rules wait | 60 s | drained after 55 s; dashboards were back after 70 s, and every page came |
| the same with 5,000 hosts | 45 s | drained after 130 s, and every page came; **dashboards were not back after 180 s** |

Later profiles showed three more loops. A gateway sent a slow convoy to a second server too, which applied it again. A piece with several scrapes, as a small sender's are, was still over its quota.
And the rules' scheduler looked at every producer five times a second, which took 6% of the servers' time. Pressed servers now get no hedges, a late piece may span a minute, and the scheduler rests for up to 2 s.

These are the seconds from the end of the fault until no dashboard failed. Each figure is one run on a shared machine, and no page was lost in any.

| hosts; servers; cores | calm | fault | before those three | after |
| --- | --- | --- | --- | --- |
| 5,000; 3; 2 | 65 to 78% | no gateway for 45 s | 90, 80 | 60 |
| the same | about 70% | no server for 60 s | 125 | 95 |
| 1,200 by pairs; 3; 2 | about 60% | no gateway for 60 s | 100 | 85 |
| the same | 57% | no server for 60 s | | 50 |
| 2,400 by pairs; 3; 2 | 79% | no gateway for 60 s | | **125**, with [four more changes](../fixed/pairs/a-backlog-of-pairs-sustains-itself.md) |
| 2,400; 12; 4 | 60% | no gateway for 60 s | | 35 |

So the 180 s of the first table did not come again, even before those changes.

The rests, and refusing at once, have [since been deleted](../../decisions/summaries/who-waits.md). Without them [the backlog grew again](../fixed/ingest/readers-kept-a-backlog-from-shrinking.md), and [rations](../../decisions/queries/rations.md) have taken their place. With those and calm at 77%, a minute without the gateway took 200 s or more to drain: late samples cost 2.5 times as much to apply.

**What is left.** The promise is two minutes. A cluster that is 65% busy [misses it in about half the runs](../../runs/rations-timed.md), and a busier one in all. Dashboards stay away for 10 to 55 s after the backlog has drained. We found no loop in that time:
the cores compute the steps that were put off, and the rules that have waited. Pages that fell due in the fault were up to 180 s late. `TestABusyClusterRecoversFromAMinutesGapWithinTwo` shows the slow recovery. It is [timed](../../decisions/testing/showing-slowness.md), so CI leaves it out.
With [less looking](../../decisions/summaries/looking-in-a-backlog.md), a minute's backlog at 83% was in after 105 s, and dashboards still failed at 130.
We did not answer from unrepaired summaries with the late hosts named, since such an answer would lack samples that were acknowledged.

**What failed.** An earlier gateway let only some late senders go while acks took over 500 ms. That drained the backlog in 185 s. But 0.3 to 0.9 s of delay before an idle server passed for overload,
and senders that could never catch up kept their turns, which starved healthy ones. The code is `convoy.go` of `1329bf26`. Rests of 7 and 31 times gained nothing that one run could show.

**Test.** `TestSendersCatchUpWithinTwoMinutesThoughCoresAreShort` has a real gateway, and a model of what the servers cost. `TestLatePiecesOfOneRecordAreStoredTogether`, `TestALagThatTheClusterCausesIsNoUsualDelay`
and `TestRulesLeaveTheCoresToWhatTheyWaitFor` have the other parts. The fault suite's `short-of-cores` checks such a backlog on real processes. With single senders alone it passed on `7b64f192` too, so it also has a pair.
That build then saves 1.05 times the live rate and fails. It takes 1.43 to pass, and this one saves nearly 4.

**What it cost.** While a server is pressed, panels that cover the late hosts get a 429, new steps can be a minute late, and so can the pages of rules that are already behind.
With 4,400 hosts, pages came after 43 s at the median and 115 s at most. A host that dies behind the same address as a sender that is held up is named only once that sender has got past its last sample.

**A bug of the fix.** Any slow late push made answers wait for all hosts at its address. An independent test pushed 12 hours of history through a proxy, and one dead host then stopped every page. Only a push of the last three minutes counts now, as `TestABackfillDoesNotKeepAnswersWaitingForItsAddress` shows.
