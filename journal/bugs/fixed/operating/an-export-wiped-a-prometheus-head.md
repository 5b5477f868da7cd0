# An export wiped the recent samples of the Prometheus that took it

**How it showed.** With the blocks in its data folder, a Prometheus had none of its own 18 samples after its next start.

**Found by.** An independent test of what Vouch assumes of other programs.

**Cause.** At its start, Prometheus discards from its log all that precedes its newest block's end. An export ends now.

**Fix.** Blocks have the hint `from-out-of-order`, which exempts them. The last three to five hours are also cut where Prometheus cuts its head.

**Not chosen.** The hint alone lasts for one start. Prometheus merges a day's block with its own that it overlaps, the result has no hint, and the second start loses the samples.

**Test.** `TestAPrometheusKeepsItsOwnSamplesBesideAnExport` in `cli/exporter`.

**Cost.** An export that reaches the present has up to three more blocks.

**A hole in that fix.** An independent test saw that Prometheus 2 drops the hint in any merge. It joins the blocks of six hours once they fill that range, or two later ones exist, though its head may still have the last two of those hours.
So the blocks of the last hours are also marked `failed`, which only keeps them out of such a join. The mark goes when one is merged with the block that Prometheus cuts for that time. Without one, a few small blocks stay as they are.
[Two exports still do harm](../../open/two-exports-wipe-a-prometheus-2-head.md).
