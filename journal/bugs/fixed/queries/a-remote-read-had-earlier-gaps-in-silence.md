# A Prometheus that read remotely got earlier gaps in silence

**How it showed.** One of two hosts lacked five minutes, and came back. A read that ended in the gap was refused. One that went on past it succeeded, so a graph of the sum dipped with no warning.

**Found by.** An independent test of the guide to moving over.

**Cause.** A read was judged as one window at its end. But its reader evaluates at any time in it, groups by any label, and does not read the header that named the gap.

**Fix.** A read is refused if a producer counts against coverage at any time in its range. A host that is presumed down does not, as in a query.

**Not chosen.** Refusing only where all the series together fall under `min_coverage`. A dark depot in a large fleet would then pass.

**Cost.** Long reads of a large fleet will mostly need `?min_coverage=0`.

**A bug of the fix.** An independent test of the guide stopped a Prometheus that had sent a per-host rule's results. Those copies count as missing for five minutes, so every read across that time was refused for good.
A missing series now does not count where a result or an alert of the cluster's takes its place. That costs one more look at each such rule, for those minutes. The read's own view would not do: it lacks the results behind a rule, and all of them if it begins after the last copy. `TestAReadDoesNotMissWhatTheClustersOwnSeriesReplace` shows it.

**Test.** `TestRemoteReadIsNeverPartialInSilence` in `internal/server/api/promapi`, two lines of which had pinned the silence.
