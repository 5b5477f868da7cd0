# An import after a deletion invented archived points, or was left out

**How it showed.** After raw samples were deleted, an import of a metric that no rule reads added a 0 to `sum(ok) or vector(0)` and a 1 to `absent(ok)`, for good. After one sample was deleted, a later import was missing from 256 steps of a sum.

**Found by.** An independent test of the fix that kept archived steps from imports.

**Cause.** A deletion made a whole block unverifiable. From then on the block took each new point of any evaluation, though that lacked the deleted samples, and no changed one.

**Fix.** After a deletion the block is evaluated once more, and notes for each series the steps at which the samples no longer give what it has. Those are kept, with or without a point. So is every point at the steps that have lost samples. All others follow later samples.
At first only points whose value had changed were kept. An independent test then had a mean of four equal hosts, three of them deleted, rewritten from 1 to 0.5.
[Samples that come before that look](an-import-straight-after-a-deletion-invents-points.md) still invent points.

**Test.** `TestAnImportAfterADeletionChangesOnlyThePointsThatTheSamplesStillGive`.

**Cost.** A deletion has each block that it touches evaluated, where it was only counted.
