# An export wiped the recent samples of the Prometheus that took it

**How it showed.** With the blocks in its data folder, a Prometheus had none of its own 18 samples after its next start.

**Found by.** An independent test of what Vouch assumes of other programs.

**Cause.** At its start, Prometheus discards from its log all that precedes its newest block's end. An export ends now.

**Fix.** Blocks have the hint `from-out-of-order`, which exempts them. The last three to five hours are also cut where Prometheus cuts its head.

**Not chosen.** The hint alone lasts for one start. Prometheus merges a day's block with its own that it overlaps, the result has no hint, and the second start loses the samples.

**Test.** `TestAPrometheusKeepsItsOwnSamplesBesideAnExport` in `cli/exporter`.

**Cost.** An export that reaches the present has up to three more blocks.
