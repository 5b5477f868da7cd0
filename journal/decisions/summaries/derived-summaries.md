# Summaries are derived state

> Replaced by [summaries-as-a-cache](summaries-as-a-cache.md). The first design, in which summaries were updated with each batch and never saved.

To correct a summary for a late sample, our first plan was to keep every host's partials in the replicated state.
We kept nothing for each host, and computed its old partials again from raw samples when they were needed.
Keeping them would have taken an estimated 1.35 GB for 15 minutes of an eighth of the fleet.

Overtaken by [summaries-as-a-cache](summaries-as-a-cache.md): summaries are no longer updated with each batch, and they are saved. Lifting is as described here.

**Problem.** Our first plan made summaries part of each shard's replicated state, with plan switches in the
log, each producer's partials kept for minutes so that a revision can replace them, and a digest to show that a
gateway had seen the right samples. Each of those is a way to be wrong, and the partials are large: about 450 rows
a host a step, 1.35 GB for 15 minutes at one eighth of the fleet (estimated, not built).

**What we do.** One invariant: a cell is the merge of its definition over each settled producer's saved samples.

- *Nothing is kept for each producer.* Before a late sample lands, the shard computes the producer's old partials
  again from raw samples, and after it the new ones. Sums, counts and bins subtract exactly.
- *A maximum cannot be taken back*, so its cell is rebuilt from all its producers. That happens when the producer held
  the maximum, about one time in n, and costs n evaluations: one more repair on average. Rebuilding on *every*
  revision was the simpler option. On paper it is three times all other evaluation at the full fleet, so it was not built.
- *No digest.* The shard keeps one time for each producer: the newest sample that did not come, in sequence and
  unrefused, from the collector's current epoch. A partial counts if its window starts after that.
- *Pushed samples are summarized at the store.* A gateway then holds nothing, so any can take any request.
- *The plan is not in the shards' logs*, since a cell's content does not depend on when its table was made.
- *Summaries are not checkpointed.* The price is a backfill after each restart: 37 s for an hour of 3,661 slices at one
  eighth of the fleet, on a busy machine. Meanwhile the server passes queries to its peers.

## Lifting

Lifting a variable into the grouping computes every value, asked for or not: `{event="event-7"}` would cost forty
times the rows, and `{pod="x"}` a row for each pod. Lifting only when the plan has several values makes a definition
change when the second one arrives. So every equality matcher is lifted into the *definition*, which is parsed,
indexed and sent once, but only the *slices* that someone asks for are computed. The producer label needs no
exception then. The yardstick's 4,669 expressions are 130 definitions and 3,661 slices.

## Reading without stopping the writer

A query fixes its cut and then reads. A table keeps a short stack of (position, first step changed), so one
comparison says whether its cells, or a query's kept points, still hold at that cut. The first version stamped
each cell, which meant scanning 240 cells in each of 8 shards at every refresh; it was replaced before it ran.
