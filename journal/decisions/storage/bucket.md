# Old days move to a bucket

> Current. `--object-store`: how a day leaves the disks, what goes with it, and who may delete an object.

## The problem

Three replicas of 400 days take 20 TB for a million paired series, and each pod that has gone keeps 4.8 KB of memory for all that time.
One copy in a bucket is cheap. But it is the only one, it answers in 30 ms or not at all, and a shard must stay a pure function of its log.

## The design

`internal/storage/history/doc.go` has the steps and the layout, and [the manual](../../../docs/bucket.md) what an operator sees. Only the chosen options were built.

| question | chosen | the others, and why not |
| --- | --- | --- |
| Who moves a day? | Any owner. Each step names the move that it follows, so the log lets one through. | A leader or a lease: a frozen mover wakes up either way, so the log has to judge all the same. |
| What does the second replica compare? | The present: any sample or deletion for that day ends the move. | The day at a position needs masks that are kept for minutes, and an upload may take longer. |
| Which evidence moves? | Whole producers that had retired. A query puts those that concern it back into a roster of its own. | A snapshot for each day splits absences that span days, and a backlog can still fill those of a live host. Hosts that stay are bounded by their cap. |
| What is a move to an older cut? | A deletion, so the read fails and is tried again. | Keeping both copies for the life of a cut doubles the states. A rule's archive is not told, since it would erase its steps. |
| Summaries of moved days? | None. | A backfill would read the bucket from the shard's writer. |
| A deletion? | A selector in the shard's state, and then the day moves again. | Rewriting before the 204 makes a deletion wait for the bucket. |
| A late import? | The server that takes the batch compares it with the objects, and the log checks that those are still the listed ones. | Reading the bucket while applying the log stops all writes when it hangs. |
| Who may delete an object? | A sweep, once no list in the bucket has had it for the grace. | An `adopt` command after a restore: forgetting it would lose data, where a forgotten list only costs money. |
| A bucket that hangs? | After one timeout, one request at a time probes it. Waiting gives up the query's slot. | Deadlines alone fill every slot with waiters. |
| A new pod's place in the roster? | The longest vacant. | Trying 32 at random, as for expired ones, let the heap grow by 18% from day 40 to day 400. |

Objects share their codecs with segments and checkpoints, and nothing converts them. `TestAnObjectOfTheFirstLayoutIsStillRead` has a frozen one.

## Figures

| target | measured | how |
| --- | --- | --- |
| the heap at day 400 within 10% of day 40's, with 10,000 pods a day | 94.2 and 101.0 MB, or 7%, **with 500 a day**. With 10,000, day 40 has 1.73 GB, and the run was not finished, as it takes hours | `BenchmarkHeapWithPods`, one shard |
| a cold 400-day graph of one host in 2 s, at 30 ms a request | 1.39 s for four series at 15 s | `BenchmarkBucket`, three servers on three cores |
| a hung bucket moves a p99 by under 10% | acks from 16.3 to 17.8 ms, a recent query from 6.05 to 7.13 ms. **The second misses,** in one run on a machine that was overloaded | the same |
| at most 1.6 bytes a sample | 0.83 at even times, **1.61** if they are up to 17 ms late, and **1.94** if up to 100 ms. The disk takes 1% more for each | 85 scrapes of a real node exporter's 850 series, repeated to fill a day |

The heap's growth with 500 pods is nearly all in `via.Feeds`, which has a bound of its own.
One core uploads 10 million samples a second to a folder, and checks 7 million. A shard moved 400 imported days in 18 minutes, since it waits while over 32 moved days are still in its files.
Each series has its own times in an object, as on the disk. Sharing those among a producer's series is the way to fewer bytes.

## Checks

`TestOldDaysLiveInABucket` runs real servers against SeaweedFS, and `.ci/long` adds its kills, damage, imports and restores. `TestAMoveChangesNoAnswer` compares values, coverage and absentees with a store that moves nothing.
A second person ran 308 moves to a folder under kills, pauses, partitions, damaged disks and changes of members, with 141 imports and 58 deletions, and found no loss or wrong answer.
A recording rule, an alert, `VouchBucketFailing` and `vouch recover` were each tried once on moved days by hand, and have no test.

## What stays open

- **Three figures above are not met or not shown:** the heap with 10,000 pods a day, the p99 beside a hung bucket, and the bytes at uneven times. The first two need a quiet machine.
- **That nothing is slower without the flag is not proven.** `BenchmarkAdmit` and `BenchmarkSummaryAnswer` ran beside the parent commit, on a machine where one binary's runs differed by 1.5 times.
  In three rounds with the parent first, the medians were from 5% lower to 20% higher. In eight rounds of alternating order they were within 1.5%, though the parent's best runs were 11 to 17% ahead.
- Full disks during a move, pairs on real processes, and a rule's archive over moved time have not been tried.
- **Only SeaweedFS has been tried,** on loopback. No object over 10 MB has moved, so the time and memory for a large shard's day are not known.
- A producer that fell silent, left with its day and then comes back is a new one. A roster that still had it would name a gap back to its last sample.
- A departed producer's sender is shown as unknown.
- Departures lie in the object of the day on which they left. If that is damaged, queries of the earlier days that they tell of are refused too, and giving it up warns for those.
- Giving up loses a shard's whole day, though one series may be all that is damaged.
- Importing the same blocks again saves nothing twice, but rewrites their days. Another sender's import over moved time is refused, where the disks would merge it.
- A cluster that is gone for good pins its objects until somebody deletes its lists.
- A kill can leave a multipart upload unfinished, which only a lifecycle rule removes.
