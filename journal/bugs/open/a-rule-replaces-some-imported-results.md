# A rule still replaces some imported results with ones from a part of its window (open)

**How it showed.** A site's import begins later than another's. For its first window a rule gives 11, where 60 was imported. `name{__sent__=""}` still has the imported values.

**Found by.** The author of [the fix](../fixed/recording-rules/a-rule-replaced-imported-results.md).

**Cause.** A window counts as filled if it begins after the cluster's first sample, and not that of the result's own inputs. By reading, the rule's result also counts in these cases:

- A range has steps of both kinds, and the imported series has more labels than the rule's.
- The imported results are left only in a rule's archive, which keeps no sender.
- Their producer has left the roster with its days to the bucket, so that their sender is `unknown`.

**Fix.** None. The roster forgets series that have ended, so it cannot say when a result's inputs began. The first imported result cannot either, since Prometheus may have got the rule later than its inputs.

**Test.** `TestImportedResultsStandForASiteWithAShorterImport` is expected to fail.
