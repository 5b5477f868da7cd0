# Loading a rule replaces right imported results with wrong ones (open)

**How it showed.** Ten days were imported, with the results of `sum(increase(orders_total[7d]))`. Once that rule was loaded, the value of nine days ago went from 604,800 to 86,430. It concerns the first window of each import. `name{__sent__=""}` still has the imported values.

**Found by.** An independent test of the guide to moving over. Independent tests of upgrades and of the bucket broke the attempts below.

**Cause.** A rule takes the place of its imported results at every step, though the import fills none of the first week's windows.

**Fix.** None. Two were built, and taken out again before any release. In both, a result gave way to an imported series that is the same or may be its copy, at the steps whose window begins before the cluster's first sample.

- The first took all that was sent for a time before the cluster's founding to be imported. A restored cluster is founded at the restore, so a restore changed clean answers where a Prometheus had only pushed its results. It had no gate either.
- The second asked the shards for `__sender__="import"`, behind a gate, which mended both. But an archive keeps no sender, nor does a producer that has left with its days.
- In both, a rule that read the first got results with the import's extra labels. Its own imported series then passed for no copy, and a graph that touched the first window counted twice throughout.
- In both, any older sample in the cluster, such as another site's, kept the bug alive.

A fix needs the time at which each result's own inputs begin. The roster forgets series that have ended, so it cannot say. The first imported result cannot either, since Prometheus may have got the rule later than its inputs. Whether the rule has that result one window earlier has not been tried. A fix must also keep a series' labels the same on both sides of that time, for ranges and for other rules.

**Test.** `TestImportedResultsStandWhereTheSamplesDoNotFillTheWindow` and `TestImportedResultsStandForASiteWithAShorterImport` are expected to fail. `TestPushedResultsNeverStandInForARules` and `TestAnImportDoesNotDoubleARuleThatReadsAnother` guard against what the attempts broke.
