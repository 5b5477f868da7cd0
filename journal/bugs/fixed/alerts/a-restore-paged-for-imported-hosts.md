# A restore paged for hosts that only an import had sent

**How it showed.** Two hosts that had gone before a move were imported, and paged nobody. After a backup and a restore, `up == 0` paged for both for about 15 s, or was listed among the corrections.

**Found by.** A tester of the operator's tools.

**Cause.** A restore gives every series that has not ended a gap from its last sample, and a rule sees a gap in `up` as zeros. Imported series were spared that only for an absence that was still open.

**Fix.** The gap that a restore leaves remembers that its series had come only by an import, and gives no zeros. It is named as before.

**Test.** `TestATargetThatHasOnlyBeenImportedPagesNobodyAfterARestore` in `internal/ruler`.

**Cost.** The rule is part of format 5. A gap that is merged with one of live series, as happens if a producer has too many, gives zeros like any other.
