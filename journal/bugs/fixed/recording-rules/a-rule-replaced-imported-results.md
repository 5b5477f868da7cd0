# Loading a rule replaced right imported results with wrong ones

**How it showed.** Ten days were imported, with the results of `sum(increase(orders_total[7d]))`. Once that rule was loaded, the value of nine days ago went from 604,800 to 86,430.

**Found by.** An independent test of the guide to moving over.

**Cause.** A rule took the place of its imported results at every step, though the import fills none of the first week's windows.

**Fix.** At a step from before the cluster began, whose window begins before its first sample, a result gives way to a sent series that is the same or may be its copy. Results without one are evaluated as before.

**Not chosen.** The first sample of the rule's own inputs: the roster forgets series that have ended, so that time would move.

**Test.** `TestImportedResultsStandWhereTheSamplesDoNotFillTheWindow` in `ruler`.

**Cost.** A query of that time reads the imported series twice. The first sample is the cluster's, so a site whose import is shorter than another's is not covered. A range that has steps of both kinds sees only the rule's, if the imported series has more labels.
