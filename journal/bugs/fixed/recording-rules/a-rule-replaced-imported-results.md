# Loading a rule replaced right imported results with wrong ones

**How it showed.** Ten days were imported, with the results of `sum(increase(orders_total[7d]))`. Once that rule was loaded, the value of nine days ago went from 604,800 to 86,430.

**Found by.** An independent test of the guide to moving over.

**Cause.** A rule took the place of its imported results at every step, though the import fills none of the first week's windows.

**Fix.** At a step whose window begins before the cluster's first sample, a result gives way to an imported series that is the same or may be its copy. Results without one are evaluated as before. The shards say which samples an import has sent, as for `__sender__="import"`. It is behind the gate `ImportedResults`, and the cached steps and results of rules end when that opens.

**What failed.** [Taking all from before the cluster's founding for an import](a-restore-changed-a-rules-past.md).

**Not chosen.** The first sample of the rule's own inputs: the roster forgets series that have ended, so that time would move.

**Test.** `TestImportedResultsStandWhereTheSamplesDoNotFillTheWindow` in `ruler`.

**Cost.** A query of a rule's first window reads the series that were sent under its name a second time. [Some cases are still open](../../open/a-rule-replaces-some-imported-results.md).
