# Bugs

> Each bug that mattered up to version 0.2, how it was found, and its fix.

A bug that gave a wrong answer or lost a sample tends to come back in another form.
So each one that mattered is listed here, with how it was found and what fixed it.
There is no deciding number: the list has over a hundred entries, and its use is to show which kinds of test find them.

In the order of their fixes. The earlier ones speak of Prometheus's TSDB, which has given way to [a raw store of our own](../../../decisions/storage/raw-store.md).

## Expired steps were counted twice after a range grew

Old cells are packed sixteen to a block, so the oldest block keeps steps that have expired. A late sample unpacked
them into ordinary cells, and a longer declared range then backfilled on top. Found by the test written with the
packing (`TestOldStepsFollowLateSamplesAndLongerRanges`); the wrong code was on main for two minutes. Unpacking now
drops expired steps.

## A tie in `topk`, beside a withheld group

The black-box checker called one of 1,000 answers wrong. Two hosts tied for last place, and summaries met series in another order
than its engine. Ties now fall in the order of hosts' numbers; [learning.md](../../../decisions/summaries/learning.md) says what that does not cover.

## An absent host did not count against groups that it bore on from afar

In `sum by (instance) (x / scalar(sum(y)))`, or a join `on (depot)` under an aggregation, an absent host changes other hosts'
results, and those were shown even at `min_coverage=1`. A shortcut for joins within a producer dropped every group pattern that
said less than another of the same host. Found by a random test that strict answers are final. The shortcut now applies only to such joins.

## A cut forgot what it had withheld

Coverage read a producer's newest catalog, not the one at the cut, so a late stale marker changed an old answer. Seen in 1 of
1,720 answers recomputed under writes. The roster now keeps editions of catalogs; `TestACutWithholdsWhatItDidWhenItWasTaken` fails without them.

## The two sources added histograms differently

Summaries added them exactly, and the exact path left them to Prometheus, so `resets(sum(rate(h[1m]))[75s:15s])` gave 3 and 2.
Found by random expressions. Both now use one accumulator. Histograms of different schemas are still rounded once for each schema.

## Overflow in `avg` of histograms, and in `stdvar`

The mean of histograms whose sum overflows was infinite (found by Prometheus's suite), and a variance that overflows had another sign than
Prometheus's (found by random expressions). Both now go to the exact path.

## Summaries lost or invented the engine's remarks

Found by Prometheus's suite. An error or warning that needs no data, such as that of `histogram_quantile(NaN, nothing)`, vanished because no
producer evaluated the part: the planner now tries each part on no series. Warnings lacked their positions, and one on counter resets was missing: such
queries now go to the exact path. And `rate` of a native histogram drew "might not be a counter", which is for floats.

## Smaller faults in the query path

- A query that failed in the engine after its summaries were read had no cut or watermark in its certificate (random expressions).
- `{__name__=~"up"}` was withheld, though it selects only `up` (a table test).
- `Inf ^ x` is printed as `+Inf ^ x`, which a collector read as `+(Inf ^ x)`; its partials matched nothing, and were repaired (random plans over the wire).
- A slice that left the plan and came back in the middle of a refresh told the memo that nothing had changed (found by reading).

## A slice that left the plan and came back was counted twice

If a slice was dropped and planned again before its backfill had started, it waited as two tables, one of them closed.
The job indexed both, so each producer got two tasks for the live one, and `sum(x)` was 6 for 3 with all seven checks
passed. It stayed wrong, for new steps too. The fault suite's `write-storm` found it: only with ingest far behind did a
backfill wait through two plan changes. A job now drops closed tables
(`TestASliceThatComesBackBeforeItsBackfillIsCountedOnce`).

## A backlog of writes took every server's lease away

The writer bounded its queue, but emptied it into the log as fast as the log took it. Ticks then sat behind that
backlog for longer than a lease, and in `write-storm` no server answered for 11.9 s. Now a writer holds data back while a full
record of its own (256 KiB, was 1 MiB) is unapplied, lets ticks pass, and turns producers away once its queue is 2 s old. The
longest wait for an answer fell to 3.1 s and 1.0 s in two runs (`TestBacklogWaitsInTheQueueAndTicksPassIt`).

## One target could take all of its host's memory

A target with a million new series at each scrape took its collector to 4.5 GiB in 38 s (`cardinality`). A default
`sample_limit` of 200,000 left 2.8 GiB: Prometheus discards such a scrape, but then writes a stale marker for each
series that it had come to, and the collector made a series of each. A marker alone now makes none. The largest process
in that scenario is now a server, at 414 MiB.

## A starting server answered under plan 0

After every process was killed (`kill-all`), one answer had the right values and `"plan": 0`: the query had taken the plan
before waiting for its lease. A declared query would have been refused as unplanned. The plan is now taken after the
wait, and a server that has not yet read it refuses as unavailable.

## A query was refused for samples that did not exist

The cost of an exact query was the producers' rate times the time from their first sample to the query's end. For
producers that had sent a burst and stopped (`write-flood`), 140 million samples were estimated as 180 billion. The span
now ends at their last sample.

## A full disk panicked the server

Prometheus's TSDB panics when it cannot write `chunks_head`. In both runs of `full-disk`, two servers died so: in
`Close`, and in the TSDB's own goroutine, where we cannot recover. Its replay and its out-of-order appends can do the same.
No sample was lost and no answer was wrong, and the servers recovered when restarted with room. The TSDB's timer is now off: we move
chunks ourselves, after checking for room, as we do before a replay, and `Close` recovers. The scenario passes. Each commit
checks for room too, as an out-of-order sample can fill a chunk there. A disk that fills between a check and its write can still stop the process.

## A host's partials could speak for another producer

Found by reading, while limiting a host's token to its own producer. A shard checked the labels of samples but not of partials, so a summary
answer could show a series that its producer never sent. Such a partial is now repaired; `TestAHostsPartialsCannotSpeakForAnother` fails without that.

## Small requests that took gigabytes

Found by writing the worst input that each limit allowed: OTLP, histograms, a batch's zstd blocks and nested PromQL. See [bad-input.md](../../../decisions/ingest/bad-input.md).

## A series of a first push had "stopped" for being stamped a millisecond early

Found while reviewing why the OpenTelemetry test once read an empty histogram. That answer was right: the SDK stamps each instrument apart, a producer with
no known rhythm is sealed at its oldest stamp, and the query moved back there. But the same push left the earlier series looking passed over, so once the
producer was absent they were answered while its later ones were withheld. Stamps within a second now count as one round.
The test had been changed to wait for the watermark, which takes a second push that would hide the loss of the first; it now also reads at the first one's time.

## A new host paged as a dark depot

A producer is absent until it has caught up, and a collector registers before its first scrape. The first version of
`vouch_producer_up` took that at its word, so `DepotDark` fired for all three depots of a healthy fleet as it started.
Found on the first run of the shipped rules. The first fix, to wait until its newest sample is overdue, was not enough:
under the race detector on two cores, the end-to-end test paged for a depot that was still pushing its first minute of
history. A producer that has never been live now shows as absent only once it has been silent for that long
(`TestANewcomerIsNotAbsent`).

## One histogram hung its shard, on every replica and at every replay

Prometheus's validation lets a zero threshold of NaN through, and its subtraction of two histograms then never ends. With
`rate` in the plan, that ran inside `Admit`. Found by `FuzzAnyLogReplaysAlike` in about 1,500 runs. Collectors and shards
now refuse such a histogram (`batch.CheckHistogram`).

## A long range left out a host that had stopped sending its series

The roster forgets a series after a day. Its producer then left the query's scope and no longer held the watermark, but
summaries hold a live producer only up to its seal. So `count_over_time(x[2d])` could silently lack it at the newest step.
Found by the [simulation](../../../decisions/testing/simulation.md), in 14 of 2,000 seeds; `forgotten_series.txt` tells it. A query that reaches back to
forgotten samples now waits for every live producer that has some.

## A cut meant an earlier time when it was asked again

An exact instant is at the watermark. Asked again with its cut, summaries moved it back to their last step, and gave another
value. Found by the simulation's first 100 seeds; see `cut_keeps_time.txt`. A cut now fixes the time too, unless the request
says `source=summary`.

## A cut changed whom it named

Beside the withheld groups above, a gap reported later appeared in an old cut's certificate (simulation), and a producer whose
series had been forgotten since vanished from it. Editions of catalogs cover both; see `cut_keeps_roster.txt`.

## An old cut lost the samples of a series that came back

A forgotten series that returned looked new, so the mask of its late samples reached back for ever and hid the old ones too.
Seed 4950 of 10,000. The mask now starts after the producer's forgotten samples.

## One long gap made a pusher complete five minutes ahead

A series whose first gap was long sealed its producer that far ahead, and seals never went back. The producer then passed for
complete while it was behind. Seeds 1520, 6267, 7222 and 9169. The part of a seal that lies after the log's time has been in no
answer, and can now be taken back.

## A clock set back made a collector's partials incomplete

After being fenced, a collector diverts batches to its spool until some time. With the clock set back to before that, it
diverted from an epoch in use and emptied its window, and the shard trusted partials that lacked samples. Seeds 3046 and 3288.
Go's monotonic clock would have hidden it in a real process. An epoch in use is now never diverted from.

## A saved sample was counted as refused

Two values for one time in one batch were compared with each other before the raw store was asked, so the one that was already
saved could be reported as refused. Seeds 5484 and 7420. The saved value is now consulted first.

## The last step of pushed history stayed withheld for good

If one series of a producer ended a scrape before the others, the producer was sealed short of its newest samples, in case the rest
was on its way. For a live producer that wait ends when the series is overdue. A pusher of history is never live, so it never ended.
Found by pushing ragged history by hand. The wait now ends for an absent producer too (`TestHistoryIsCompleteOnceItsMissingSamplesAreOverdue`).

## A restarted server refused cuts that its peers still kept

Cuts are promised for 15 minutes, but a server can read only from its last checkpoint on. Found by restarting one between
two requests. It now passes such a request to a peer (`TestACutOutlivesOneServersRestart`).

## Not fixed: a query straight after a push may not see it

The watermark is never ahead of any shard's log time, and an idle shard has only its ticks. In a quiet cluster we saw it up to 0.8 s behind, so
an instant query just after a 204 was empty, and said for which time. Holding the watermark only to the shards that have a matching producer
cured that in a unit test, but the simulation requires the stricter rule, and it stays. A client waits for the watermark to pass its sample.

## A server that woke from a freeze paged `VouchBlind`

A server that has not had the log for 2 minutes reports that rules are stalled, since it cannot tell whether anybody decides them.
One that was frozen for that long did so on waking, a moment before it caught up, and the webhook heard two more notifications.
Found by freezing the speaker while a depot was dark (`TestBlindForLackOfADepotIsOneAlert`). Blindness is now judged only from a
current ledger, or after 30 s awake without one (`TestAThawedServerIsNotBlindUnlessItStaysCutOff`).

## An exact `stddev` changed in its last bit at the same cut

Prometheus's variance depends on the order of series, which was the order in which each server's storage had met them. Found by
seed 4256, once the simulation's tolerance applied only between the two sources. The operand is now put in order, as for `topk`.

## A pusher that stopped in mid-scrape was not missed in half of its groups

The series of the unsent half lapsed, as if they had ended. Once the producer was absent it no longer counted against their groups,
which were shown without it even at `min_coverage=1`, though it was named. Found by `withheld` in the `stragglers` scenario, when a
hold fell between two halves. A lapsed series now leaves its groups only when its producer has gone on to a later scrape
(`TestAPusherThatDiesInMidScrapeIsMissingFromAllItsGroups`).

## A collector sealed a freeze before it had scraped again

`stragglers` woke a frozen host and froze it again within a millisecond. Its absent producer then counted as complete for 16 s after its
newest sample, and 16 answers showed those steps at `min_coverage=1`. The record cannot show seals, but the code allows just that: on waking,
the stream's timer can beat the scrape's. The seal was true, as no sample was ever taken, but a client sees only `through`. A stream that wakes
over a second late now holds its seal for another second. Capping every seal at the last scrape plus its interval was simpler, but a removed
target would then be absent, and page, until its stale markers came. The race is rare, so a passing run is weak evidence; the rule has a unit test.

## A new rule was dropped for memory while dashboards were kept

The budget was checked only for the table that grew. A rule had a quarter more room than a dashboard, but its backfill could use that up
before any dashboard took its next step, and the rule then went to exact data. Found by writing the missing test for "rules go last".
A rule that finds the shard full now closes the largest other tables first (`TestANewRuleTakesTheRoomOfADashboard`).

## Catching up after a restart could page a healthy depot as dark

The roster's history does not survive a restart, but an absence is dated back from the host's last sample. So at the missed steps
`vouch_producer_up` had the dead hosts and none of the live ones, and one dead host made its depot dark. Found by reading, while extending
the catch-up. Those steps are now unknown (`TestADepotIsNotDarkAtStepsWhosePresenceIsForgotten`).

## Shortening a group's interval or offset paged `VouchBlind`

The new steps since the rule's last were overdue at once, by up to the old interval. Found by the test of a ten-hour catch-up, which
takes an offset away. Blindness now counts from the edit (`TestAShorterIntervalIsNotBlindAtOnce`).

## A server that had just started took a newcomer for a dead host

**Found** when the ruler's tests began to read through mirrors, which start from a snapshot. A host that is still sending its history is absent, but no news until it
falls silent. Telling the two apart needed the roster's own history, which a restarted or joining server lacks, so `HostDead` could page. The test's rig was first changed to
start its mirrors early, which hid it. **Fixed** by keeping in the checkpoint when a newcomer was last heard from. The test now restarts the server in the middle.

## Collectors were stranded when the servers that they knew were all drained

A collector listed the servers every two minutes. The fault scenario `renew` joins three and drains the founders in 35 s, after which no collector
or gateway could deliver again. Replies to batches now carry a number that grows when servers join or leave, and a collector lists them again when it
does (`TestANewServerIsKnownBeforeTheOldOnesHaveGone`). One that is cut off for the whole change, or restarts with only drained addresses, is still stranded.
[faults-at-scale.md](../../../decisions/testing/faults-at-scale.md) has this and six more that cost time or availability.

## A pair that scrapes less often than every 5 minutes was counted twice, or lost

Intervals were capped at 5 minutes. At 10 minutes, each gap passed for a hole and was filled from the standby. And if the leader died after one sample, each of the
standby's was dropped before its next could show the interval, so the series never went on. Known as a limit, and then shown by `TestLongIntervalsAreCountedOnce`.
Gaps are now kept up to a day; see [replicas.md](../../../decisions/pairs/replicas.md).

## A checkpoint of over 1 GiB was saved, and then called damaged

**Found** by reading: only the manifest's reader had a limit. The log is trimmed behind what `Save` wrote, and all copies have the same roster, so at their
next starts all three would have set the shard aside. By estimate, one producer's 200,000 series with 3 kB of labels each are enough. **Fixed** by taking the limit off a
file that has passed its checksum (`TestACheckpointOfAnySizeOpens`).

## `x * 1001ms` was answered as `x * 1s`, and `rate(x[60.0009])` spoiled `rate(x[60])`

Slices are named by their text, and pieces of exact queries now travel as text, but Prometheus prints durations cut off at the millisecond. So two queries
shared a slice, and shards on other servers computed another number than those here. `x[0.0005]` and `on ("nan")` print as text that does not parse, and one of those
in the plan made it unreadable for every collector that it matched. **Found** by reading the printer. Such numbers are now spelled out, and the rest is
answered from raw samples, unscattered (`TestAnExpressionMeansTheSameWhereverItsTextGoes`). A query with a recorded name is still cut to whole milliseconds, from either source.

## A mirror's snapshot in mid-query could let a list count hosts that it left out

A query asks a mirror for its roster more than once, and a snapshot between two asks replaces it by one that knows nothing of the cut. Asked for hosts outside a
`=~` list, that one said "none", and the sum for `.+` went out as the list's. **Found** by reading; the window is microseconds. At a position that it does not keep,
a roster now says that anybody may be there (`TestASnapshotInMidQueryHidesNoStrayFromAList`).

## A kept point outlived a revision whose series had been forgotten

A revision is matched to a query through its producer's series, and the roster drops those after a day. Points that nobody asked for in between stayed as they were,
if another use of the expression, such as a rule, kept it in the cache. **Found** by looking for what the list of revisions leaves out. Points are now
dropped after ten idle minutes, as the expression is (`TestARefreshSeesARevisionOfSeriesThatAreForgottenSince`).

## One sample from the future would have deleted a shard's history

Retention measured age from the newest sample, and the log admits samples up to its leader's clock. **Found** by reading. Age is now measured from the copy's own clock,
if that is earlier (`TestASampleFromTheFutureAgesNoOther`). A leader whose clock is far ahead still moves the shard's clock for good.

## Two changes of members that never finished

**Found** by a loop of random joins, drains and faults on the log. Neither lost anything, but each left less room for the next failure. A move waited for ever,
on two copies, for a holder that died as it began; and a removed server could remain a voter in NATS's metadata. **Fixed** in `layout.keepSource` and `Log.balanceOnce`,
each with a scenario of `TestMembership`. See [membership.md](../../../decisions/replication/membership.md).

## A shard that took longer to send than the log is kept never arrived

The log spares a slow copy five checkpoints, about ten minutes. An image that took longer was of no use on arrival, and was fetched whole again, for ever: a join or a
replaced disk would not have ended, with the shard on two copies meanwhile. **Found** by reading. With a slow link, the test saw eight transfers of 10 s each before it gave up.
Holding the trim back would let a stuck copy fill the log's disks. Instead, a copy now goes back to the same peer and names the segments that it has, and the second transfer
took 18 and 521 ms in two runs (`TestAShardArrivesThoughItTakesLongerThanTheLogIsKept`). One that breaks off still starts from nothing.
A crash while a moved copy was being deleted also left its files for good; they now go at the next start.

## One server with a clock far ahead ruined its shards for good

**Found** by reading. A shard's clock is the greatest time in its log, and the log's leader dates the records. After one record dated two days ahead, every copy refused the
present as too old, and would have until then. **Fixed** by having the stores agree on the median of their clocks and put that in each record, which then counts as no
more than a second from it. The test gives one store of three a clock two days off; the log's own clock cannot be set there, so that half is tested as arithmetic only.
A server alone has nobody to outvote it, and the plan's and the alerts' streams still take the leader's word.

## Two empty disks, forced in just after a cluster was founded, outvoted the survivor

**Found** by CI: positions were acknowledged twice, in 5 of 20 runs of that scenario. The metadata's first snapshot, which keeps such members from taking the streams for new,
came a second after appends had begun. **Fixed** by having founders take it before they are ready: 0 of 20. The same second is still open after a move, and needs `--force-join` on two servers within it.

## A power cut of all holders, after a trim, stopped the cluster for good

Found by cutting the power of five separate machines under load ([real-machines.md](../../../checks/real-machines.md)). After the third cut no server became ready again.
NATS syncs a replicated stream only at a Raft snapshot, and after a crash replays the rest from its Raft log. Our trim had passed that snapshot, and so deleted
every synced block. All three copies of one shard came back empty, and each waited for a leader to send it entries that had been trimmed. The later entries were still in the Raft logs.

Syncing before a trim would not be enough, since each start after a crash cuts the stream back and replays it, unsynced. So a copy that is empty, behind its snapshot and
without a leader for 5 s now skips to that snapshot, once both other holders have said that they lack its last entry (`shardlog/skip.go`). The test is `TestFaults`,
"all lose power after a trim past their snapshots". **Left:** if one of the three never returns, or one still has that entry and cannot be elected, the others go on waiting (since fixed: see below).
A second reader found no way for the skip to drop an entry that a store still needs: it passes only what no holder has, and a reader that lacks it is told that it was trimmed.

## Running out of file descriptors was taken for a damaged disk

**Found** in the run of the whole fleet ([scale.md](../../../runs/scale.md)). With every descriptor spent on collectors' connections, the log restarted, could not open its files, and recorded its disk as damaged.
Ten of twelve servers did so together, which no restart cures. **Fixed** by waiting and looking again on such errors. The test lowers the process's limit; this was not tried again at that size.

## A query over every series stalled summary answers again

**Found** by `query-flood` and `alerts-flood`, at 151 and 115 ms against a limit of 100, on a quiet machine. We had put an earlier failure down to the machine's load. A trace showed the engine's new scan
running for 119 ms without a break, while a collection waited for it on the other core: it kept all its points in one slice, and `append` was copying 100 MB. **Fixed** by taking slabs, as the reply's buffer had been.

## A slow minute brought every collector's connection to every server

**Found** in the run of the whole fleet ([scale.md](../../../runs/scale.md)), where it spent all 20,000 descriptors of each server and stopped the log. Nothing bounded the port's connections.
**Fixed** in `server/connections.go`, which held for the rest of that run. **Left:** the slow minute itself, which is a plan's backfill, and that 40,000 spools do not drain after an outage.

## `min` and `max` of 0 and -0 differed between the sources, and so did variances

Summaries take -0 for less than 0 and round a variance once. The exact path left both to Prometheus, which takes the first zero that it meets and rounds at every series.
So `1 / min(x)` could be `-Inf` from one source and `+Inf` from the other, under a bound of 0, and the canary would have paged. Found by its fuzzer ([canary.md](../../../decisions/summaries/canary.md)).
**Fixed:** the exact path computes `min`, `max`, `stddev` and `stdvar` from the same summaries, as it did sums, and orders the operands of `quantile` and `limitk`.
A variance that overflows is now `+Inf` from both.

## At an earlier cut, a counter reset of a native histogram was missed behind a stale marker

`rate` came out negative. The raw store hints that a histogram is no reset by the one before it, and the mask takes the hint back if the cut hides that one. But it forgot the
hidden one at the next sample, even if that was a stale marker. Found by seed 307 of the canary's fuzzer. **Fixed** in `shard/masked.go`: only a histogram ends the gap.

## A collector that was short of descriptors deleted a sound part of its spool

Any error in reading a segment was taken for damage. The time was reported as lost, so no answer was wrong, but the samples were gone. **Found** by reading, after the log had made the same mistake.
**Fixed:** the segment is kept and read later, and a start that meets such an error fails. `TestALackOfDescriptorsIsNotDamage` has the first.

## A collector's first batch could leave it with the seed

The uplink said that it was connected before it had turned from the seed to its own server. A batch in between went to the seed, whose answer made it preferred again for about
two minutes. Nothing was lost, but a fleet that starts at once leaned on its seeds. **Found** as two flaky tests, which failed 81 times in 6,000 under the race detector.
**Fixed** in `uplink/servers.go`: it chooses first. The same tests, unchanged, then failed in none of 6,000.

## A kill as a move began kept a dead server from ever being replaced

**Found** by CI, once: with one of three dead and another killed in mid-move, three moves never began. The "NO quorum" lines that ended its output misled us at first:
they came from the test's own shutdown. NATS saves a stream's settings and their checksum in two writes, and every move and barrier changes them. We took a kill
between the two for a hole. A member with a hole is rebuilt only while all others run, and a copy moved only while the two that stay had none: each waited for the other.
CI kept only the end of that server's log, so this is the cause that gives the same picture, not one read from that run.

**Fixed** twice. In a cluster the settings are not checked, as NATS takes them from the metadata anyway. And a lost member's copies move though one holder has a hole, which real damage needs.
Stores that NATS was deleting are no longer checked either. The runs are in [membership.md](../../../decisions/replication/membership.md#a-kill-that-ci-found).

## Mending or skipping a replica could make NATS delete its Raft log, and lose acknowledged entries

**Found** by a new scenario, in 1 of 3 runs. Both repairs edited a replica while its server ran, and then restarted that. NATS retries such a replica every 5 s, the very time that we wait.
If a retry fell between the edit and the restart, it found a "last sequence mismatch" and deleted the Raft log. With 6 s put between the two, mending had positions
acknowledged twice in 3 of 3 runs, and skipping left the log down in 3 of 3. **Fixed** by detaching the replica from its group first (`shardlog/skip.go`), which can add some seconds to the outage.
Two scenarios of `TestFaults` now stall there, and each failed 3 of 3 without the detaching.

## After a power cut of all, two of three could not go on, and unsynced blocks were called damage

The skip to a snapshot needed every holder's word. Now a trim past the snapshot in the replica's own Raft log is enough, since replay would delete those entries anyway.
And a block that is cut short or missing is no damage if it lies past the snapshot, where NATS cuts the stream back and replays. A failed checksum there still counts.
Each has a scenario in `TestFaults` that failed 3 of 3 before. Both imitate the power cut by cutting files; neither has run on separate machines.

## A founder crashed if its log's server restarted just then

**Found** once under stress, when thousands of stray connections held it up: it asked a stopped server for a snapshot. **Fixed**, as is the same crash in a member that learns of its removal while it restarts, which has no test.

## One silent server kept producers from the two that had come back

**Found** by the fault check, first as a host that was named absent when every disk had stalled, and then by a new scenario, `silent-third`, in 3 of 3 rounds. A request that the restarting servers had refused
waited out its 20 s on the frozen one, and its host was overdue by the time it asked again. No value was wrong, but healthy hosts were blamed and their groups withheld.
**Fixed** in `uplink/exchange.go`: while a silent server keeps a request open, those that failed are asked again every few seconds. Giving up sooner would also have dropped acks that rightly wait for a dead server's lease.

## Scrapes that grew too old in a collector's queue were sealed over

**Found** by reading the change that lets an epoch outlast 20 minutes of outage, where it was two. With `--max-late` under that, the shard refused the oldest scrapes and took the seal that came with them,
so the host passed for complete without them. Only the spool's way reported such a loss. The default, a day, was not affected. The simulation met it, but its oracle forgave any sample that was refused.
**Fixed** in `roster`: what is too old, and above the last seal, becomes a gap in the same record. The collector could only have said so one batch later. The oracle now demands the name, and the old code fails it in 9 runs of 308.

## A host's partial could name a group that none of its series has

**Found** by reading. A partial that came with its own labels was checked only for the producer label, so a host in one depot could add to another's sum. It takes a host that lies, which can still do so about its own groups.
**Fixed**: wherever the groups follow from the series, no other is taken. The test of forgeries had stopped sending labels when collectors did, and so no longer reached that check. It sends them again.

## A refresh lost the warning that `sort` does nothing in a range

**Found** by reading. It happened only beside another remark, since a memo kept those that it could place at a step and dropped the rest. No value was wrong. **Fixed**: such a memo keeps nothing, as before.

## Three ways for the log to wait for ever, or nearly

All were **found** by running the log's tests under stress, and each has a test. The counts are in [membership.md](../../../decisions/replication/membership.md#a-kill-that-ci-found).
- A stream had no leader after its leader died in mid-move, because the new voter was still empty. Its vote now counts.
- A member whose barrier timed out kept its hole for ten minutes. It now tries again after 2 s, and doubles that.
- A fetch had one second, in which a slow peer never delivered 16 MB. That now doubles while no peer answers. On a sixth of a core, the test failed 2 of 2 runs before; after, one passed and one was cut off at 125 s.

## A query whose shard moved away under it was told not to retry

**Found** by the fault check's `renew`, twice in one instant, in a scenario that had always passed. An exact query held a copy that was then closed, and the raw store's error reached the client as a
422 with no reason. No value was wrong, but a client would not have gone to another server, and a rule would have called its step unknown. **Fixed** at the source: that error is a refusal, `unavailable`, and so the server passes the query on.

## One producer's backfill expired everybody's cuts

**Found** from outside: after 70,000 late samples of one producer, a cut that was seconds old was refused on every server. The mask kept 72 bytes for each late sample,
and at 65,536 of them it moved the whole shard's oldest position. It also knew a series by its hash. **Fixed** in `roster/late.go`, which records the holes that late samples fill: that backfill now
takes under 200 bytes, and a sample in a hole of its own takes 3. Past 256 MiB in a shard, only reads of the producer that sent most expire. Masks go by labels, and are fuzzed against the position at which each sample came.

## A stranger could lock every port, and a web page could end a cluster

**Found** from outside. Bodies that were declared on a health check and never sent took all the room for real ones. Silent connections pushed out real clients' and were never pushed out themselves.
A page in a browser wrote samples, and removed every server through the log's port, which adopted a layout before it looked at the sender. **Fixed** in `wire/access` for every port at once; see [ports](../../../decisions/access/ports.md).

## A host could pass for another by the hash of its labels

Summaries knew a group by `Labels.Hash`, an unkeyed 64-bit hash that can be inverted, so a host with its own token could choose a `job` whose group had
another host's hash, and its value was certified under that host's name. Prometheus's engine has the same weakness for the series of a range query and for
the groups of `count` and `quantile`, so the exact path was open too. Our own code now uses the labels themselves or SHA-256. We cannot change the engine, so
`engine.distinctHashes` follows the labels through an expression first, and if two sets would meet, the engine gets every label value behind a secret prefix.
Our first fix failed the query instead, which let one host silence another's alert; that now happens only in an expression that reads label values. The check cannot foresee
labels that `label_replace`, `count_values` or `group_left` make, nor series with native histograms, which the engine selects itself.
`TestNoHostCanPassForAnotherByItsLabelsHash` has real collisions for both hashes.

## The checks passed on empty evidence

Each check looked for a recorded flaw, so evidence that nobody had gathered passed all seven, and a full cache hit passed `range` and `sequence` on made-up
values. Now each check needs something to have been counted: the rosters read, the shards that answered, the steps from the cache and the revisions that were
looked through. A check that does not apply is left out. We changed each comparison, operator, condition and constant of `certificate` in turn, 200 mutants
in all, and its own tests fail on every one.

## One flipped bit on each replica stopped the cluster

**Found** from outside. Nothing read old files, a query that met damage failed, and the shard then set all its files aside to fetch a peer's, which had done the same.
**Fixed** by [borrowing the damaged series and scrubbing](../../../decisions/storage/scrubbing.md). `FuzzDamageOnEveryReplicaLosesNothing` and `TestDamageOnEveryReplicaStopsNothing` hold it.

## A disk, a mirror or a cut from before a restore passed for current

**Found** from outside. A restore or a forced join uses log positions again, and nothing said which use was meant. A server on its old folder resumed its checkpoint, lacked all that had been
acknowledged under those positions since, and answered clean. So did running mirrors. **Fixed** by naming each history of the log; see [histories.md](../../../decisions/replication/histories.md).

## A mirror answered for dropped samples without the warning

**Found** from outside, just after a freeze. The mirror knew its owners' retention from their announcements, and took having heard none for nothing dropped.
**Fixed**: each reply of a peer carries its horizon, a reply without one is an error, and a server's horizon only rises. There is no unknown left to get wrong.

## One query could take a server's memory, and again after each restart

**Found** from outside. Nested `label_join`, a subquery with a step of 1 ms, or a regular expression with counted repeats took gigabytes outside every budget. Asked twice, such a query was learned, and then stopped
every server and collector at every start. Replies that nobody read were kept for good, and long comments filled the learned plan. **Fixed** by [one budget for each request](../../../decisions/queries/request-budget.md).

## One wrong clock muted pages, refused timely pushes, or lost a host's scrapes

**Found** from outside, three ways. A server that was an hour ahead for 3 s dated one record of the alerts' log, after which every alert looked like history and none was sent. With one server
down and one slow, the earlier clock won, so pushes got a final 400 and clean answers were 111 s stale. A host that was 150 s ahead for 6 s dropped its next 150 s of scrapes, which then read as a clean 0.
**Fixed** by [one clock for the cluster](../../../decisions/clocks/clocks.md). `tools/clocks` steps the clocks of real processes, and every seed of the simulation steps them too.

## True pages were lost after a deploy, a scale-down, or the death of a collector

**Found** from outside. Pods that were replaced without stale markers counted against coverage for 15 minutes, so a true page came 14 minutes after Prometheus's. Any group under `min_coverage` could not page
at all, and `up == 0` never matched a host that died with its collector. **Fixed** as [partial-pages.md](../../../decisions/alerts/partial-pages.md) describes.

## A failing recording rule said `ok`, and broke its namesakes

**Found** from outside. Nothing ever evaluated a recording rule on its own, and the rules of one name are joined by `or`, so one error failed them all. Look-ups asked summaries for the present only, and dropped any error.
**Fixed**: see [recording-rules.md](../../../decisions/recording-rules/recording-rules.md#when-one-fails).

## After a restore, an epoch could be given out twice

**Found** by the simulation's first restores, in 2 seeds of 1,500. The restored roster counted epochs on from the backup's, so a delayed batch from the lost history fitted a new epoch, and the rightful batch with
its number was acknowledged as a replay and not saved. **Fixed**: after a restore, epochs start above the time of the restore.

## A restore's gap trusted an interval that was a pause

**Found** in the same runs. A series that had just resumed was thought to be due only after another such pause, so samples lost with the restore were not named, or any one sample made them good.
**Fixed**: unless its last two gaps agree, its gap starts at its producer's seal, and stays.

## Sixty nested subqueries ended the process

**Found** by the fuzzer of hostile queries, after eight minutes. Prometheus's engine counts the samples of nested subqueries by multiplying, the count overflows, and its own metric then panics, outside the part that
it recovers from. On a goroutine that evaluated one shard's piece, nothing recovered. **Fixed** by recovering around the engine, and in every such goroutine.

## Missing samples passed for complete

**Found** from outside, six ways: a prober with a dead host's `instance`, two clusters with one pod address, a stalled queue of a real Prometheus, series stamped behind `up`, a host at its series limit,
and failing, stopped or restarted collectors. Each gave a low number with a clean certificate. Senders that were always 30 s late were always absent, and 24 MiB of long labels took 2 GiB on each server.
**Fixed** by [judging each series on its own](../../../decisions/completeness/streams.md). `internal/query/absence_test.go` has a test of each.

## A flapping sender's second outage passed for complete

**Found** by [the oracle of what was produced](../../../decisions/testing/produced.md), in 2 seeds of 400. A gap counted as one only if it was half as long again as the longer of the last two, so after one outage a shorter one looked usual,
and its steps were answered clean and low once the sender was back. A lost third sample of a new series went unnamed too. **Fixed**: a gap that was noted as one is no measure of the next.

## Signing off erased an outage

**Found** by the same oracle. A collector that came back and signed off before it had scraped made its whole outage clean.
**Fixed**: signing off changes only later steps, as was promised.

## An old cut named a producer in another state

**Found** by seed 1809 of the simulation. A producer's series were forgotten and came again between two readings of a scope, which therefore took it to have matched all along.
**Fixed**: a scope notes when a member's first series came each time that it matches it.

## Retiring a producer took old steps out of a graph

**Found** by [the oracle of what was produced](../../../decisions/testing/produced.md). A retired producer counted as complete at no step, so after a scale-down, old steps at which a group had lacked just one other producer were withheld.
**Fixed**: it is complete from its first sample to its last, in the groups of all the series that it had.

## An instant in the future did not name gaps

**Found** by reading, while [readings were made incremental](../../../decisions/completeness/readings.md). A query for an hour from now is evaluated at the watermark, but gaps were looked for around the time that was asked, so its answer was low and clean.
**Fixed**: they are looked for where the query is evaluated.

## A group that had the producer label was taken for one producer's

**Found** the same way. In `sum by (instance) (label_replace(...))` that strips a port, and in `sum by (instance) (sum by (job) (x))`, the complete producers were not counted, so one absent host withheld the group. **Fixed.**

## A target that failed while its collector restarted read as a clean 0 after five minutes

**Found** by the same oracle, in 2 seeds of 1,500. The new collector had never seen the series, so it sent only `up == 0` and no stale markers. The series were overdue, their producer carried on, and so they ended.
**Fixed**: a series does not end while its target's `up` is 0.

## Two more low answers passed for clean, and two healthy ones did not

**Found** in the same run. A refused sample was named for one and a half of its producer's *shortest* interval, so steps between two refusals of a slower stream, or of a whole target, were clean. A series that had ended for being overdue
and then came back, as a cluster that was dark for ten minutes does, was not named in later windows over that time. A series that was in only the first OTLP export was named as a gap for good. And a collector that died
before its first seal had its group withheld back to the beginning of time. All **fixed**, each with a test in `internal/query/hindsight_test.go`.

## A restore lost a sample, and the next one made it good

**Found** by seed 32 of the simulation on the real log. A collector's clock was set back just before a recovery, so it scraped early. That sample was lost, and the following one was near enough to the old schedule to close the gap.
**Fixed**: if a collector comes back from a restore on another schedule, the whole time since its last saved sample is a gap.

## A gap depended on the order of its samples

**Found** by seed 35 there. Two samples 1.45 intervals apart were no gap if they came in order, but left one if the first came late. **Fixed**: both ways take an interval and a half.

## A recovery's gap did not reach a mirror

**Found** by the simulation on the real log, in 7 of 300 seeds. A replica that replayed the log past a recovery noted the gap before it had published the record before, so the gap went out with that one.
A mirror that already had that position never got it, and would have answered clean. **Fixed**: the shard publishes first.

## A restore left a series with one sample unwithheld

**Found** by an end-to-end test, once servers started fast enough for a backup to hold a single scrape. Such a series has no known interval, so its gap was named and did not count against coverage.
**Fixed**: what a restore may have lost always counts.

## A frozen collector's last sample vouched for the freeze

**Found** by seed 2243 of the simulation with restores. A collector that woke up sent one sample from before the freeze, under a seal from after it. The sample was taken to show that its scrapes had resumed,
so the time between was clean until the next one. After a freeze of over 15 minutes its series were ended meanwhile, and the gap was never named.
**Fixed**: a sample that is more than an interval behind its batch's seal vouches for nothing after it.

## A refused backlog passed for a replay

**Found** by seed 8193. A sample over `--max-late` was not named if its series had a newer one, since it might have been saved before. **Fixed**: it is named if its collector has never sealed that time, or its series is known to lack it.

## A producer with nothing to wait for held the watermark

**Found** by seed 7153. One sample shortened a producer's interval, which made all its series overdue in the review that had just found it live. No timer was left, so every query that could match it was stale until its next sample.
**Fixed**: a producer that is waited for always has a timer, or else is absent.

## Series that quick OTLP exports left out were named as gaps

**Found** by the OpenTelemetry SDK on a healthy fleet, where 2.4% of queries were refused. A series that was left out waits 2 s for a second request. If another export came in that time, it seemed to have missed one.
**Fixed**: only the first export that leaves it out is judged.

## A label that changed took old steps out of a graph

**Found** by seeds 266 and 425 of the fleets. A producer counted as complete only in the groups that it still fed. So once a rollout had ended the series with `version="1"`, old steps at which that group had lacked just one other producer were withheld.
**Fixed**: a catalog says when each series ended, in the four bytes that had held a flag and padding, and the producer is complete in its group until then.

## A producer that had left kept its past for good

**Found** by reading, while looking for what grows under churn. A producer's history and old catalogs were dropped only when it sent again.
**Fixed**: they are dropped for everybody once a minute.

## A job that was refused whole was clean between its scrapes

**Found** by seed 949 of the fleets. A refusal was named for one and a half of its producer's intervals, but a slower job of which nothing had been taken had no say in those.
**Fixed**: a producer remembers how often each job is refused, and takes it to be a minute until it knows.

## An absent producer withheld steps that it had sent

**Found** by seeds 1296, 1450 and 1561 of the fleets, and seed 1529 of the simulation. An absent producer counted as missing from where its slowest series had stopped, if that was under 10 s behind. And one whose new collector died before its first seal counted as missing from the start of time.
**Fixed**: a series that lacks a sample which the others have gets an absence of its own, and a collector with no seal is complete as far as its samples.

## An OTLP resource was taken for a collector

**Found** by seed 2151 of the fleets, in which the two had the same stream number. The resource's series were then overdue whenever the collector was. **Fixed**: the two kinds are numbered apart.

## A gap after a series' first sample could never be made good

**Found** by seeds 2429 and 2577 of the simulation. It was noted without an interval, so no sample could shrink it, and it stayed named after the whole backlog had come. **Fixed**: it takes the interval that is known by then.

## A selector with thousands of wildcards outlasted its timeout

**Found** by [the hostile queries](../../../decisions/queries/request-budget.md). **Fixed** in part: one that could follow more than 1,000 wildcards at once is refused. A list such as `web-1.*|web-2.*` may be of any length, since few of its items fit one value.

## A collector that thawed was given gaps that it did not have

**Found** by the scenario `stragglers`. A scraper that thaws scrapes at once, and then on its schedule, which may be a second later. That second was taken for the interval,
so the next one or two ordinary scrapes counted as gaps, and their steps were withheld for good.
**Fixed**: a gap that only brings a collector back to its schedule is not learned, and a second outage is measured by the interval from before the first.

## A replica skipped what a later build had written

**Found** by reading, for [upgrades](../../../decisions/operating/upgrades.md). A batch or a record of a later version was skipped as if it were damaged, though other replicas applied it, and a collector that sent one was told to drop it.
**Fixed**: the replica stops, and a server refuses such a request whole.

## A producer was forgotten as soon as an outage had retired it

**Found** by seeds 7801 and 8025 of the simulation. Its backlog came two minutes later, and could not make good an absence whose series were gone. **Fixed**: series are kept for 15 minutes after a retirement.

## A series that began during an outage of the cluster was named absent

**Found** by the scenario `silent-third`, on a machine so busy that the outage lasted 15 s. A series that first came in a pusher's backlog had to catch up before it counted as on time, though the delay was ours.
**Fixed**: a live producer's new series gets the same allowance as its others.

## After a pause, an overdue series was named but not withheld

**Found** by seeds 7399 and 8992 of the simulation. A series whose last gap was a pause of 17 minutes was waited for 5, but its absence began only after 17. **Fixed**: it begins where the wait ends.

## Refused series that replaced others counted against no group

**Found** by the judge, under churn with a server's memory full. A pod's series ended and its successor's were refused. Those are taken to feed the groups of the active series that are like them, and there were none, so the hosts were named but nothing was withheld.
**Fixed**: they are then taken to feed the groups of all that the producer has had. **Still open:** once those are forgotten, or after such a producer has fallen silent, it is only named.

## Refused series were lost sight of when their producer retired or fell silent

**Found** while reproducing a `sum by (container)` that the judge saw shown without 42 of its 218 hosts. If all of a producer's saved series ended and their successors were refused, it retired, and later answers were low and clean.
If it fell silent instead, it was named but counted against no group. **Fixed**: refusals are named past a retirement, and what was being refused is missing with the rest of a silent producer.
**Still open**: once the ended series are forgotten, after 15 minutes under memory pressure, those steps are named but not withheld.

## History beneath a live series had no gaps

**Found** by reading. Gaps were noted only when a series got a newer sample, so the holes of an import, and its part that was still to come, read as clean.
**Fixed**: a series knows its first sample, at 8 bytes each, and an older one opens a gap up to it, which later samples shrink.

## A slow refused series was unnamed between its samples

**Found** by reading. It was taken to be as quick as the rest of its job. **Fixed**: the interval of refusals is also learned for each metric. The first try took two incidents
minutes apart for one slow series and withheld the time between them (seed 4 of the simulation), so a saved namesake's interval now comes first.

## A refused backlog withheld its series for 90 s after they were taken again

**Found** by `TestTheInterface`. Nothing shows the interval of a job that is refused whole, so its first refusal is taken to last a minute and a half. That was done even when the same batch had the series' next sample, a second later.
**Fixed**: the next sample in the batch gives the interval. A lone refused sample still withholds for 90 s.
## Refusing a flood of cheap queries took the whole server

**Found** by `query-flood` and `alerts-flood`, which send twenty times what one exact slot can answer. Stored aggregates made their query take 3 ms, so the flood grew to 6,000 a second.
Each was parsed, planned and estimated before it was refused. Summary answers on that server took over 3 s, and the clients ran out of connections.
**Fixed**: while first-time queries are being refused, only 250 new expressions a second for each slot are looked at, which gave a p99 of 151 ms. In such a flood the slot also rests as long as it works: 80 and 95 ms, against a limit of 100.

## A panel could hang for good when its view left the plan and came back

**Found** by `TestAnswersHoldAtTheirCutWhileWritesGoOn`, about once in 200 runs. A read took its table's turn, looked the view up again, found a new table, and waited to release a turn that it did not hold there.
It held the panel's results cache meanwhile. **Fixed**: it releases the turn that it took.

## Two pauses in a row hid what a restore had lost

**Found** by `TestRestores`, seed 50. An earlier restore and a sign-off had left a collector's series gaps of 40 and 50 s, which passed for its interval. By that, no sample was due in the 36 s that the next restore lost, so it named nobody.
**Fixed**: a collector's interval counts there only if its two gaps are equal, and no absence lies in them.

## An answer was 38 ms too stale by its client's clock

**Found** by the judge, with the whole fleet on separate machines and the cluster overloaded: 55 answers had a watermark just over 60 s before their end. The server's clock was behind the client's, so the server measured from its own present.
**Fixed**: an end that is up to 250 ms ahead of the server's clock is taken to have come.

## A scrape was lost if it came within 2 ms of the last

**Found** by `stragglers`. A collector that thaws scrapes twice at once, and evening out timestamps moved the second onto the first, whose values then stayed. It had not been acknowledged, and left no hole.
**Fixed**: the second is dated a millisecond later, and the roster does not take that millisecond for an interval.
