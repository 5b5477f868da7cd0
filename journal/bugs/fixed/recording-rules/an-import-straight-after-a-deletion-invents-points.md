# An import straight after a deletion invents archived points

**How it showed.** It is what [an earlier fix](an-import-after-a-deletion-invented-archived-points.md) left. The archive of `sum by (depot) (parcels) or on () vector(100)` summed to 105, where it had been 5.
By reading, a `topk` can also gain an imported series that a deleted one had outranked, however late the import comes.
Several deletions within those five seconds also count as one, so a later import is left out of the steps between them. It is also left out of other groups' points at those steps, and for a lookback after, since a block cannot tell which points rest on the deleted samples.

**Found by.** The author of that fix. [A second reading](../../../checks/changed-checks-11.md) reproduced it.

**Cause.** A block looks for what a deletion has changed up to five seconds after it. If samples have come by then, it cannot tell their effect from the deletion's, and takes every new point.

**Fix,** in part. The request for a deletion has the archives follow earlier imports first, and look at the deletion before it is acknowledged. No server reports again what the ledger already has.
Each half gets a quarter of the request's time, since an archive must not keep samples from being deleted. That leaves large archives, and imports that run meanwhile.
Reading at a cut between the two does not work: the shards refuse a cut across a deletion, and keep none through a restart.

**Second fix.** At the steps that have lost samples, such a look no longer takes every new point. One that the rule has without any sample, such as the 100, is left out.
Most rules cannot gain another by a deletion, and take the rest. Those that can, such as a `topk`, an `unless` or a total with a threshold, keep them but withhold them. A `topk` does so for later imports too.
On a real server, with 24 imports around one deletion, the false 100 and a false second series of a `topk(1, …)` were gone, and a plain rule had all 24 series.

**What that left.** Points that a block has already do not follow an import near the deleted time. And a later import can add a point that the deleted samples would have filtered out. To withhold those would also hide every later import from a `sum(x) > 0`.
A later import's new series is [withheld in any group of a `topk`](a-grouped-topk-withheld-a-later-import.md) that the archive had at the deleted steps.

**Third fix.** The second is gone again. A group that has lost samples is not evaluated again, and an import into it is refused or named: see [An archive follows a change, or refuses it](../../../decisions/recording-rules/following-or-refusing.md).

**Cost.** With archived rules, a deletion can take up to 12 s longer.

**Test.** `TestAnImportStraightBeforeOrAfterADeletionIsArchivedAsIfThereWereTimeBetween` and `TestAnImportDuringADeletionInventsNoArchivedPoint` in `internal/ruler`. The third fix has `TestEachArchivedPointIsOfAllAcknowledgedSamplesOrIsNamed`.
