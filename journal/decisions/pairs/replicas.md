# Counting a pair of Prometheus servers once

> Replaced by [publishing](publishing.md). Counting a pair of Prometheus servers once.

Two Prometheus servers that scrape the same targets do so at different moments, so both samples would be kept, and counts over time would double.
Each series follows one of the two, and the other's newest samples are held so that it can take over without a hole.
The alternatives were not built, and in tests every gap across a failover was between 0.5 and 1.5 scrape intervals.

[Publishing](publishing.md) has replaced this design.

The two scrape at different moments, so the rule that drops replays, by series and timestamp, keeps both: every `count_over_time` and
`sum_over_time` doubles. They may push to different gateways, which share nothing, so the choice has to be the shard's, from its log.
The gateway only takes the label off and puts a hash of it in the batch.

These were reasoned about, and only the last was built:

| option | what is wrong with it |
| --- | --- |
| elect one replica for the producer, acknowledge and drop the other's | A failover loses all that came during the timeout, and the hole is certified complete. Two pairs that scrape one host, or the producer `""`, lose a whole pair's series for good. |
| refuse the standby until the leader has covered its samples | No hole and no state, but a sender that leads for some producers and stands by for others blocks its own queue, and makes the first absent. |
| elect for each series alone | The buckets of one histogram can stay with different replicas. |
| **each series follows a replica, the producer has a leader, and the standby's newest samples are held** | State in the roster and its checkpoint: about one scrape for each such producer. |

Held samples are released by the log's clock, at three quarters of the overdue time, and not by the standby's next push: they have been
acknowledged, and that push may come after the producer has been declared absent, or never.

**Where to join.** Taking the first sample after the old replica's seal would avoid revisions, but leaves a gap of 0.9 to 1.9 intervals,
and two replicas that overtake each other while replaying an outage would lose a sample each time. Half an interval leaves 0.5 to 1.5,
and going there and back adds up to exactly two.

**A trap.** The gap across a handover must not count as the series' interval, and the producer's shortest interval must not stand in for one
that is unknown. With too short an interval both replicas are always late, so they take turns, and both are saved for good.

**What the first version lost.** It dropped whatever a standby had from before the series' newest sample. After an outage, a replica that
had restarted would overtake the other's backlog, which was then acknowledged and dropped. Found by reading. A series now remembers its
longest hole for two hours, and any replica may fill it. That [was not enough](../../bugs/fixed/ingest/pair-drops-scrapes.md): since format 5 the saved samples decide.

**Checks.** `internal/collector/receive/replicas_test.go` plays pairs against a real shard on a fake clock, and demands that every gap is between
half an interval and one and a half. Four bugs put in by hand each failed it: no timer, no half interval, replays from another's time, no holes.
`tools/e2e` runs two real Prometheus servers into two gateways, and kills one. It also runs a scripted pair for 32 producers on four servers: the leader dies with
a server, all are killed and one loses its disk, and the leader's backlog comes while a server is frozen. Every gap was within the same bounds, on every server.
Not measured: the cost at scale.

**Long intervals.** Gaps were capped at 5 minutes, so at 10 minutes every gap looked like a hole, and the standby filled it. The cap now applies only to how long
a series is waited for. A long gap may be a pause, so it does not by itself drop a standby's sample: that waits for the standby's own rhythm, or for the leader's next sample.
