# An archive follows a change, or refuses it

> Current. What an import, a deletion and a gap do to archived steps.

Four open bugs had one cause: an archive took whatever a second evaluation gave, or silently kept what it had. After a deletion, 330 lines sorted its points by what
their operator might gain from a loss. That still missed a depot's import beside another's deletion, and invented a point for `sum(x) < 5`.

Now a point is evaluated again only if all its samples are there, and its rule does not read itself. The other steps are *fixed*.

## Which samples are a point's

- *All of the block's.* That is the simplest. But one deleted depot would then refuse every later import of another, which 0.5 took in.
- *Those of the deletion's selector.* `{instance="n"}` says nothing of depots, and a deletion that a server has missed would not be known at all.
- *Those of its group.* Chosen. A label that passes from every selector to the result, with nothing computed across its values, divides the rule into groups that cannot affect each other.
  A block counts each group's samples, in the query that counted them already. That adds about 11 bytes to a series' 1,900.

Only the labels that the text has are tried, and the producer label. So `topk without (instance)` goes by no depot, and an import after a deletion is refused there, where 0.5 took it.
So it is for `x or on () vector(0)`, and for the blocks of older formats, which have one count.

## Who finds out

The importer asks for the fixed steps, with their selectors and groups, and looks for its own samples there. Only it knows its series and times exactly:
the servers' watch goes by producers or minutes, which is why naming from that had made healthy archives warn for good. `--allow-gaps` has the steps named before anything is sent.

Samples may come unannounced: from an older importer, by a raised `--max-late`, or beside a deletion. Then the counts show that a fixed group has grown, and the servers name it themselves.

The names are kept in the ledger, and not in the blocks, since a cycle's gap has no end and the oldest archives cannot be rewritten.

## What counts cannot show

A block whose window has begun to expire has no count to compare, and nor has one that 0.3 archived. At first only the importer's word counted there, which left out a collector's spool too.

- *Name whatever the watch allows.* It goes by producers, so an import of another metric would name healthy steps.
- *Count by step.* The step at the horizon still cannot be counted, and an old block has no counts at all.
- *Have the shards list old samples.* That is work on each backlog, and a new part of each checkpoint.
- *Read the rule's samples as of the last look and as of now.* Chosen. It is exact, sees stale markers, and runs only when the watch finds a revision that reaches such steps.
  If the earlier position cannot be read within 30 s, as after a restart, all that the watch allows is named. So a doubt gives a name too many, and never one too few.

What is found also sets the first revised step. So a step that expires before the revision is followed is named outright, where that had depended on some other point changing.

A deletion that takes only a stale marker changes no count. Counting markers would mean reading every sample of every block. Only a marker in the first five minutes of a deletion
can leave a value behind, so those minutes are read first, and the ledger has the groups before any sample goes.

Reading for this found a third hole. A term that had been closed was invisible to the importer, though samples can come for it once the retention is raised. It now keeps its selectors.

## Cycles

Naming a cycle for good after any gap would leave no fleet a clean `last_backup`. Its blocks now have the steps of each reading that differs, and later steps carry each reading on.
Those who were missing stay named while the readings differ, and an alert decides as it did before the steps were archived. A value that is overwritten is clean again at once.

## Sent series

Their blocks have the samples themselves, with stale markers, from a lookback before the first step to a step after the last. An import only adds to those, so no deletion is in its way.

## How it was checked

`TestEachArchivedPointIsOfAllAcknowledgedSamplesOrIsNamed` plays imports, deletions and expiry on 20 expressions, beside a cluster that keeps every sample. It also fails if a step is named without cause. It found two things.

- Seed 9 deleted only a stale marker, which no count shows. A group is now also fixed where a deletion has changed its points.
- Seed 1355 deleted only a marker, and no point changed until a later import. A third of the generator's deletions now begin at a marker.
