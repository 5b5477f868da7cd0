# A guess may name, but never end, hide or merge

> Current. What the roster and the ruler may do on evidence that two histories would both leave.

## The problem

Four wrong answers and a false page of 0.5 had one shape. Two histories send the same bytes, the code picked the likelier, and then wrote that choice down as a fact. When the other history was the true one, nothing could take the choice back, and the answer was clean.
Each had been added to quieten an answer that named too much.

## The rule

A guess may decide whom to wait for, whom to name, and what counts against coverage. Only a sender, an administrator or a whole scrape ends a series. Only proof makes two things one. What a guess concludes is derived from the facts each time, so that the next fact can undo it.

| guess | what it did | what it does now | what that costs |
| --- | --- | --- | --- |
| A pushed series that is not back after a restore has ended. | [Wrote a stale marker.](../../bugs/fixed/completeness/a-restore-made-up-a-marker.md) | Stops waiting, and names the series. | After a backup of under five minutes, a sum has its last value for the rest of the lookback. |
| Only OTLP series end without markers. | [Left a lookback into lost time clean.](../../bugs/fixed/completeness/a-lost-remote-write-leaves-a-clean-lookback.md) | Nothing. The query's own reach decides. | Instant selectors warn for five minutes after a restore. |
| A target that begins while its namesake is silent is that one. | [Joined their timelines.](../../bugs/fixed/completeness/a-namesake-takes-over-a-paused-failure.md) | Follows the newcomer until the former fails again. | Old series of a relabelled target are named until they lapse. |
| A series without `instance` is a shard's total. | Added a label that broke joins in silence. | Still adds it, since totals must stay apart. A join that meets it on one side warns. | Joins of hosts with totals look for that label in the rosters. |
| Two replica names with one series are a pair. | [Showed one shard's part of a host's total.](../../bugs/fixed/pairs/labels-do-not-tell-a-shards-total.md) | Names a conflict if the names are those of different shards. | A host's recorded totals are withheld while two shards overlap. |

## What lost

- **Warning every answer for a lookback after a loss** took three lines less, and made a `rate` warn for five minutes in which it read nothing that was lost.
- **Keeping the marker after a restore, and naming the series,** was the state of 0.5. One outside reproduction still wants it, since it wants a sum without a replaced series within two minutes. The recorder's oracle wants every saved sample. Both send the same, and the second is the promise.
- **Treating `prometheus_shard` as ignored in `ignoring`** would change what a query means.
