# Deleting series

> Current. Deleting series, when every cache assumes that samples are only added.

Nothing could delete a series, and every summary, cache and certificate assumed that saved samples are only ever added to.
We made a deletion a record in every shard's log, which hides the samples at once, ends all earlier cuts, and is acknowledged when no lease from before it can be left.
That takes 6.25 s for each deletion, and costs a query one comparison of positions when there has been none.

## What has to forget

| what | how it learns |
| --- | --- |
| the raw store | a tombstone, for the data that was written before it. Compaction rewrites one such segment at a time |
| summaries, in memory, on disk and on other replicas | the roster lists each deletion with its position, its span and what its series had in common. An older extent that may have read them is computed anew |
| a server's cached results, and its mirrors of other shards | the list is part of the roster's deltas |
| collectors' partials, which come from the collector's own copy of the samples | the shard refuses those that may have read a deleted time, so for one window it computes them itself |
| a query that is running, or `cut=` | its position has expired, which is checked again after it has read |
| a server that is frozen or cut off | the reply waits for the term of a lease |

## What we considered

None of these was built, so there are no figures for them.

- **A revision for each producer that has a matching series.** That is how late samples are handled, and it would have needed no new list. But a revision is found by way of the
  producer's series, and those that people delete have often left the roster long ago.
- **Prometheus's tombstones**, which hide a span of a series for good. A bad import could then not be deleted and made again, and a new sample in the span would be acknowledged and never seen.
- **Keeping deleted samples for the 15 minutes in which a cut can be asked again.** Every reader of raw samples would have to know its position's tombstones, and someone who deletes a secret does not want it served.
- **Asking the servers how far they have come**, as a revision does. It would answer in milliseconds. Deletions are too rare to be worth a second user of that code.

A deletion is not atomic across shards: until it is acknowledged, an answer may have it in some and not in others. Each such answer is still right for its cut.

## How we know

`internal/query` runs a generated fleet with late samples and deletions, and compares answers from summaries, from the results cache and from mirrors with those from raw samples; 100 seeds passed.
The raw store is compared with a map, through checkpoints, compactions and crashes. An end-to-end test deletes under load while a server is frozen with its leases, then crashes all, restores a backup and empties a disk.
The simulation in `tools/sim` has no deletions, as its raw store is not the real one.

We then broke the code in ten places, one at a time. The first tests caught eight, and tests were added for the other two.
One mistake came in a merge: the empty description of some series changed its meaning from "any" to "none", and the roster used it for "anything may have been deleted before I was opened". A test of concurrent deletions crashed on it.
