# Loading a rule replaced right imported results with wrong ones

**How it showed.** Ten days were imported, with the results of `sum(increase(orders_total[7d]))`. Once that rule was loaded, the value of nine days ago went from 604,800 to 86,430.

**Found by.** An independent test of the guide to moving over. Independent tests of upgrades and of the bucket broke the first two attempts.

**Cause.** A rule took the place of its imported results at every step, though the import fills none of the first week's windows.

**Fix.** As a step is evaluated, a result takes the value of its imported copies if their own inputs had no series one window earlier. It keeps the rule's labels, so ranges, other rules and archives see one series.
The copies must account for all of the result's inputs. Those of several sites are merged for `sum`, `count`, `min` and `max`.
A producer that has left with its days has no known sender. Its results stand only where all of their site's inputs begin.

**Tried.** Twice a result gave way, when it was read, at the steps whose window begins before the cluster's first sample.

- The first took all that was sent before the cluster's founding to be imported. A restored cluster is founded at the restore, so a restore changed clean answers.
- The second asked for `__sender__="import"`. But an archive keeps no sender, nor does a producer that has left.
- In both, a rule that read the first got results with the import's extra labels, and counted twice. And any older sample, such as another site's, kept the bug alive.

**Not chosen.** Asking whether the rule has that result one window earlier. A rule with a filter often has not, though its windows are full.

**Cost.** While anything is sent under the name of a rule with a window, each evaluation reads that once more. Imported time takes one or two more instant selections of the inputs. Neither was timed.
A panel's refresh is as before: `BenchmarkRefresh/depot` took 31 to 37 µs before and 27 to 37 µs after, with 72 allocations, in three alternated runs on busy cores.
There is no gate, since no log or encoding changes. So during an upgrade the two releases differ on those steps. What is archived already stays as it is.

**A bug of the fix.** An independent test of the guide found two.

- An import ends with no stale marker, so its last result stood for five minutes, and held an alert back. A point now stands until the next, or else for one of the rule's intervals.
- Labels alone said that the copies account for all inputs. So a Prometheus without external labels gave its 5,340 for a total of 54,000.
  A sum, count or maximum of rates or counts only grows with its samples, so it now never takes less than its own value. Any other rule takes nothing beside an input that no import has, which costs one more selection.

Two imports that no label tells apart are the same samples as one. So one's ratio can still pass for both, if the other has no results. To take nothing would bring the bug back for every lone Prometheus.

**What stays.** The rule's own value stands where several sites' copies cannot be merged, as for a ratio, or where only some sites have imported theirs. [That is open](../../open/several-sites-imported-ratios-are-replaced.md).

**Test.** `internal/ruler/imported_test.go`, above all `TestImportedResultsStandWhereTheSamplesDoNotFillTheWindow`.
