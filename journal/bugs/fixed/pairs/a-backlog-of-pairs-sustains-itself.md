# A cluster that was short of cores never made up the backlog of pairs

**How it showed.** 2,400 hosts began to push through eight pairs of Prometheus-like senders to three servers on two cores. The senders fell behind while their series were being made, and after four minutes still got almost no push through.
So did those of 1,200 hosts, for which calm takes 60 to 70% of those cores. It showed both before and after [the fix for single senders](../../open/a-backlog-sustains-itself.md).

**Found by.** The developer of that fix, with the judge's `--pairs`.

**Cause.** We replayed one shard's log from such a run, and counted. A late sample cost five to ten times what a punctual one did, for two reasons.

- **The standby took over from a leader that only the cluster was holding up.** A leader has 7.5 s for its turn, and a slow ack delays one replica's queue and not the other's.
  A takeover reads the saved samples of every series of its metric, which slows the acks further. In three minutes, each series changed hands between two and three times. One run caught up, and fell behind again by this alone.
- **The producer was added up every two seconds, and after each scrape.** A single sender's backlog waits up to 40 s for that. A pair's was left out, though its verdict costs more than two punctual scrapes of both replicas.

**Fix.** The time in which the cluster holds both replicas up does not count against the leader, as it does not towards a host's absence. A leader that stopped before the pushes that are stuck is not waited for.
A pair's backlog is added up as seldom as any other.

Each row is one run of 1,200 hosts on two cores. Other work shared the machine, and slowed some runs by half.

| build | from the start | after 60 s without the gateway |
| --- | --- | --- |
| before | under a third of the live rate after 100 s | 1.2 times the live rate; not drained after 140 s |
| added up seldom | caught up after 145 s, **and then fell behind again** | a third of the live rate, for the 50 s that we watched |
| and no takeover | caught up after 70 s | drained after 85 s; dashboards were back after 100 s, and every page came |

In replays, the first change halved the cost of a backlog. The second ended all 90,000 decisions to publish a standby's sample in a start, and halved the cost again.

**That was not enough for 2,400 hosts,** which still got a tenth of their pushes through after three minutes. Acks there took over 8 s, and we took it that each remedy lapsed just then. Four more changes went in together, so none is measured alone:

- The word that a pair is held up lasts 20 s, and not 7.5, since a log that is far behind has few ticks.
- A gateway believes for 12 s that the servers are pressed, and not for 5.
- A convoy waits 9 s for the one before it, and not 3.
- A pair's late pieces wait to be added up even if they begin or end series, as a replica's first scrape does.

Those senders then caught up after 130 s, and calm took 79% of the cores. After 60 s without the gateway, the backlog had drained after 115 s, dashboards were back after 125 s, and every page came.

**What is left.** That is [still over two minutes](../../open/a-backlog-sustains-itself.md). When a gateway dies, a standby's last scrape is published if the leader's had not come. Those metrics do change hands, so the first 20 to 30 s after the gap gain nothing.
A pair that is [behind by itself](a-pair-that-is-behind-by-itself-is-dear.md) still changes hands.

**Test.** `TestAPairsBacklogReadsLittleMoreThanItShows`, the pair in `TestABacklogInPiecesLeavesFewCatalogsAndThenNoAbsence`, and `TestAStandbyThatIsHeldUpStillTakesOverFromADeadLeader`.
The first of those also fails without the first of the four later changes. The other three have `TestServersCountAsPressedFromOneSlowReplyToTheNext`, `TestAConvoyWaitsForTheLastThoughItsVerdictsTakeEightSeconds` and `TestAPairsBacklogLeavesFewCatalogsThoughSeriesEndInIt`.

**What it cost.** A leader that dies while the cluster holds both replicas up is [replaced later](a-failover-after-a-hold-up-is-slow.md): 20 s after the stuck pushes have passed its next turn by `--overdue`, or after an outage of the servers. Answers wait meanwhile, or name the host.
The steps that a pair's backlog has filled stay withheld until it has come up to 45 s further, or has paused for 5 s.
