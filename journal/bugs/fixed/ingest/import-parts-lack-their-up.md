# A big target's imported failures were a clean 0, and its ended series were gaps

**How it showed.** For a target of over 3,125 series, 90 s of failed scrapes were a clean 0. Beneath live samples, 74 of 96 steps were withheld where a series had only ended.

**Found by.** The outside review of 0.2.

**Cause.** The import divided a slice by series, so the stale markers and the `up` that explains them went in different batches, and `up` came nearly last.

**Fix.** A slice that must be divided sends its `up` first, and each part repeats it for the times of its markers. Where that `up` is another producer's, or `--match` leaves it out, the batch gives the times at which one turned to 0. Any other marker of a producer that has no `up` by that time is an ending.

**Test.** `TestEveryPartOfABigTargetsSliceIsExplainedByItsUp` and `TestAFailureIsNamedThoughItsUpIsNotImportedWithIt` in `internal/cli/importer`.

**Cost.** An imported `up` that is saved already counts as a revision. The rule is part of format 5.
