# Filling a large host stalled its shard, and a series passed for an alias

**How it showed.** An import of 16,000 series of one metric, half of which remote write had dropped, took 65 s, and another host waited 6.3 s for an ack. And `mem{pod}` lacked two samples of every slice beside a live `mem{pod,container}`. A second import of a target that is scraped every 10m counted twice.

**Found by.** An independent test of [the fix for imports](an-import-stayed-hidden.md).

**Cause.** Each series that was filled walked all the live ones of its metric, each of which goes on after the import's newest slice and so may be an alias. And no step over the lookback passed for one that lacks no scrape.

**Fix.** The candidates are indexed by bound, by shared labels and by target. One that the import has at the same time is no alias. A step is judged by the series' own interval where that is longer, and the shard reads as far.

**Cost.** None seen. That import takes 2.3 s, and the other host waits 0.1 s, in one run.

**Test.** `TestFillingIsNoMoreWorkForSeriesThatShareAMetric`, `TestALeftOutSeriesIsShownBesideALongerOneOfTheImport` and `TestASecondImportOfASlowTargetIsRefused` in `internal/cli/importer`.
