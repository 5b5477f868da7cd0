# A shard whose pauses recur waited for a silent host with no deadline

**How it showed.** 40,000 collectors started at once, each with five minutes of history, against 15 servers of 4 cores with 30 shards, on `a80063dc`.
From 135 s to 429 s every query over the fleet was refused as `stale`, also with `min_coverage=0`, and the watermark was up to 400 s behind.
2,300 to 2,900 hosts were `late`, and so live, and 470 to 640 were `absent`. The last ones' seals were 340 s old, and did not move. [Three minutes](../../../decisions/completeness/own-trouble.md) is the most that was meant.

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

**Fix.** From format 9, pauses restart a live lane's timers only until three minutes after its sample was due. Time in which the shard was closed to everybody is added to that: from 10 s after an owner last heard senders or a batch last came.
So after an outage of any length a host has nearly all of its three minutes, and no pattern of pauses is without an end. Pages wait for pauses as before.

**What lost.** Both were reasoned, and not built. Three minutes from a lane's last batch would name every host after a long outage. Three minutes from another producer's next news would never end in a shard that has only the silent host.

**Cost.** A pass over the shard's lanes for each tick of an outage, and 6 bytes of checkpoint for each lane that has had one. A host that is kept out by pauses for over three minutes is named, which is true. It pages once more than 64 separate pauses have followed its silence.
Answers are still `stale` for two of the three minutes. A server whose relays are full still pauses all its shards.

**Test.** `TestAnOverloadedShardWaitsForACollectorForThreeMinutesAtMost` and `TestAnOutageUsesUpNoWaitForACollector` in `internal/roster`. The run of 40,000 collectors was not repeated.
