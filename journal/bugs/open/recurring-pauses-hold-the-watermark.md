# A shard whose pauses recur waits for a silent host with no deadline (open)

**How it showed.** 40,000 collectors started at once, each with five minutes of history, against 15 servers of 4 cores with 30 shards, on `a80063dc`.
From 135 s to 429 s every query over the fleet was refused as `stale`, also with `min_coverage=0`, and the watermark was up to 400 s behind.
2,300 to 2,900 hosts were `late`, and so live, and 470 to 640 were `absent`. The last ones' seals were 340 s old, and did not move. [Three minutes](../../decisions/completeness/own-trouble.md) is the most that was meant.

**Found by.** A run with a real collector on each host.

**Cause.** A lane's timers count from the later of two times, in `lane/arrears.go`, and only one has a deadline.

| time | set by | its bound |
| --- | --- | --- |
| the lane's `heldUp` | a tick that lists its producer, as when its probe for a backlog is refused | `IsTooFarBehind`: three minutes after its newest sample |
| the shard's `Listening` | a tick with `PausesAbsence`; ticks of which none hears senders for 2.5 s; a gap of 2.5 s in the log | none |

The second is meant for an outage, in which nobody gets through. An overloaded shard has such a pause again and again while it takes others' batches, and each restarts the 10 s of every live host. One pause in every 10 s thus holds the watermark for good.
A server whose 256 relays are all in use sends such ticks to all its shards, and so does each server that it then relays to.

On one shard with a simulated clock, and a collector that is listed as waiting for ten minutes, the watermark fell behind by:

| pauses | at most |
| --- | --- |
| none, or one every 30 s | 186 s |
| one every 10 s | all ten minutes |

So the line for backlogs alone keeps its deadline. Even that has answers refused for two minutes, at the default `max_staleness`.

**Not shown.** Which of the three kinds of pause the run had. It was not repeated, and the rule was found by reading. One server's dump of goroutines had 185 relays in use at that moment.

**Since.** `46ae9285` has the same code in all these places.

**Fix.** None has been tried. This is proposed, behind a gate, since it changes how a log is applied:

1. A lane keeps the time at which its shard first took another producer's news after its own last. Pauses excuse it from answers until three minutes after that, and from pages as they do now. A true outage takes nobody's news, so its hosts still get their three minutes afterwards.
2. A server whose relays are full lists the producers that it refuses, which it has read, and pauses nobody else.

Bounding the timers by three minutes after a lane's last batch ends the test's symptom. That is no fix: after an outage of over three minutes, it would name every host at once.

**Test.** `TestAnOverloadedShardWaitsForACollectorForThreeMinutesAtMost` in `internal/roster` is expected to fail, for full relays and for a log that stalls. It passes without the pauses.
