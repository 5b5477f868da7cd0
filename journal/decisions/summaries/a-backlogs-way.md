# A backlog's way from the log to a reader

> Replaced by [mending](mending.md) and [catching up](catching-up.md). How the code repaired summaries for a returning host, and where adding that host once would cut in.

This is from reading the code. [Ordered repairs](ordered-repairs.md) has the reasons, and [these checks](../../checks/returning-hosts.md) hold any successor.

## Today

1. **The log.** `shard.Shard.Admit` has the roster save a piece, and list it as a `rosterview.Revision`. `Shard.apply` passes each published span to `feeds.Feeds.Added`.
   `Shard.show` lists those in the **change log** (`feeds.changeLog`) before anybody can read at their position. No record ends an absence: the roster infers it.
2. **Staleness.** A `slabs.extent` is some steps of a view as of one position, *over all saved samples*. `editor.sweep` pins the steps that a change can reach.
   It and every read decide that in `validator.sort` and `touched`, which yield a `need`.
3. **Rounds.** The writer's `summarizer.keepRounds` runs `Summaries.Round`, for the last 70 minutes of the views that are kept up. A `Job` evaluates each changed producer as it was and as it is
   (`Evaluator.withOldPasses`), and `Encoder.Repair` swaps the two. If half of the feeders have changed, or a value cannot be taken out, it starts afresh.
   The slab goes to the other replicas, and `Work.Done` moves `Served`. The next piece makes it stale again.
4. **Orders.** `attempt.awaitServed` in `query` finds the shards with a revision in its scope after `Served`, before anything is withheld. `awaitRepairs` leaves 10 ms to a round.
   It then orders its own views (`Store.OrderRepair`, `mirror.Orderer`, `Summaries.Order`, `keepAwaited` or `keepAwaitedByRules`), and cuts where they were repaired.
   After 2 s (`servedWait`), unless `mayWaitOn`, it is refused as overloaded. A read that still lacks steps gets a `Delay` from `fallShort`, which may ask for `Wanted` work.
5. **`pressed` and rests.** `Store.noteBacklog` presses `rightOfWay` when late batches wait for cores. Each kind of work then rests 3 or 9 times as long as it ran (`giveWay`, `charge`),
   and `wouldWaitInVain` refuses clients at once. `IsPressed` also slows the ruler, and by `batch.PressedHeader` starts the gateways' convoys and stops their hedges.
   Two other rests are apart from that: `restAfter` paces rounds, and `view.rest` follows an error.
6. **Shedding** goes by the cost of new steps, and not by backlogs. `shareCores` drops learned and costly views, which then get no rounds (`view.eager`), only `Wanted` work.

## Where it would change

| to | cut in at | mind |
| --- | --- | --- |
| end an absence by a record | `store/logrecord`, `shard.Shard`, the roster | Mirrors, checkpoints and old cuts must agree on it. A new writer must resume the job. |
| leave a named host out | `Feeds.Prepare`, `Evaluator`, `extent`, the slab's header | The fact that a slab states changes, also on disk, on shelves and when blocks are joined. Today a dark host stays in the cells until its window runs out. |
| have its pieces make nothing stale | `validator.touched`, `editor.reached`, `findUnrepaired` | Keep them in the change log, since an extent from before the absence still has that host. The results cache must still see each revision. |
| add it once | a new `slabs.Kind`, and `Job.blockOf` with no old pass | A host may flap during the job. Its collector's partials (`UnderPartials`) may be in the cells. |
| show its samples meanwhile | `attempt.readViews`, by one more block in `ReadResponse.Blocks` | `Summaries.Supply` already computes for a reader. Mirrors have no raw samples. Rules and `min_coverage=0` need it too. |
| wait for nothing that is withheld | `attempt.run`, which calls `awaitServed` early | A step that is neither shown nor listed is a silent gap. Stragglers still need rounds. Convoys need another signal than `pressed`. |
