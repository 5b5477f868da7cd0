# A deletion withheld a later import from other groups of an archived `topk`

**How it showed.** One namespace was deleted under the archive of `topk by (ns) (1, x)`, and another was imported later. Its points were withheld, and their sum was refused. So were those of a sum over `x * on (instance) group_left topk by (instance) (1, …)`.

**Found by.** An independent test, on real processes, of [the fix that caused it](an-import-straight-after-a-deletion-invents-points.md).

**Cause.** A rule with any ranking withheld every new point at a step that had lost samples, whichever series it could have competed with.

**Fix.** A later import's point is withheld only beside a kept one of the same ranking. A label sets two series apart if it comes from the samples through every `topk`, also behind recorded names. A `topk` that only chooses one partner for each key of a join does not count.

**Cost.** Such a join can give an imported series another partner than the deleted one. A new series is still withheld in any group that the archive had at the deleted steps, since a block cannot tell which of its points rest on the deleted samples.

**Test.** `TestADeletionKeepsALaterImportOnlyOutOfItsOwnRanking` in `internal/ruler`.
