# A second reading of the checks that changed with slabs, programs and zones

> The tests that went with the tables and the kernels, and three twins.

A fault test may be replaced only by one as strict, and a limit needs two worlds that send the same bytes. Somebody who wrote none of the changes read those from `d8b5a065` to `2b0b2909` for both.
A finding comes from reading unless it says that something was run. One assertion had to be restored.

## Tests of deleted code

Ten tests and one benchmark have lost their names, all with the kernels and `promql/column`.

| old | new | verdict |
| --- | --- | --- |
| kernels against the engine | two fuzz tests in `promql/program` | They add repairs, births and long windows, but draw 24 hosts where there were 40. They compared only whether there is a note on buckets, and no longer its text. **`f4ddbe0a` restored that.** |
| a binding fits another host | the second host of that fuzz test | It checks results in place of structure. Its hosts' common labels differ at random. |
| joins, shared calls, annotations, limits, a panic, a large producer | their like in `promql/program` | The cases are kept. |
| the store of columns | `promql/recent` | It is now held to the engine. A series may take 70 bytes, down from 200, and be read 2.3 times, up from 2.1. A source that has lost samples is still an error. Asking for what was never kept is no longer tested. |
| `storage/tables` | `storage/slabs` | Only names have changed. |

## Changed tests

| test | verdict |
| --- | --- |
| two sources under `localhost` | The clean answer is wanted 300 s later, which is the fix. |
| a killed import | Stricter: the signal must be what ended it. |
| the kubelet's model | Stricter: it counts the losses before a container's first arrival again. |
| an old cut after a large repair | It demands summaries for longer, and then makes the old checks under a smaller budget. |
| the ruler's desk | It gives the writers up to four turns. An undecided step still fails. |
| `generatorURL`; a `ConfigMap` among rules; a restore with other `--shards` | Each follows a feature, and keeps its assertion. |
| the fault suite's `everywhere` | Two servers of one zone may be silent together. A scenario without zones is checked as before. |
| the simulation's oracle | Two excuses are gone. One is new, for [a pushed turn](changed-checks-8.md#the-simulations-oracle-of-senders). |
| `TestAViewThatIsAheadDoesNotTakeTheStoreFromTheRest`, and that of a steady step | Both are new. Their bounds on reads were doubled when the store began to read a window's start again. |

## Twins

| limit | verdict |
| --- | --- |
| [a stalled sender ends a conflict](../bugs/fixed/completeness/a-conflict-lapsed-between-requests.md) | The bytes are equal, but only because the stalled requests are left out. That is all that a stall means. |
| [a container's lost first sample](../limits/a-dated-loss-among-other-faults.md) | The bytes are equal. The healthy world needs a series that is scraped just once and dropped by relabelling, which is far-fetched. |
| [a label that siblings have](../limits/relabelled-dated-series-before-their-up.md) | Weaker than the others: it compares the text and times of one request, and plays one world. It needs a target whose clock is 3 s ahead. |

## Seeded bugs

Nine patches moved to new code, and each reads as the same fault. `copy-taken-as-current` and `old-summaries-trusted`, which changed most, were run and caught.

## Not read

Benchmarks, and tests that were only added. Of the files that mostly follow a renaming, only the changed conditions were read.
