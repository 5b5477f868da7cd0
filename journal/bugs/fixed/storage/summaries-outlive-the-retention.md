# Beyond the retention, summaries count samples that the exact answer lacks

**How it showed.** For a step whose samples the retention had dropped, `sum(x)` was 1 from summaries and empty from raw samples. Both answers warned of it.

**Found by.** The outside review of 0.2.

**Cause.** Each replica drops its own files, at its own times and by its own `--retention-bytes`. So even two exact answers can differ there, and a summary keeps what it was computed from.

**Fix.** Refusing summaries to a query that reads before the horizon was tried. The sources then agree on one replica. But every graph that is longer than the retention, and every rule with such a window, goes to raw samples as a whole,
which a large fleet cannot afford. And a point that had all its acknowledged samples gives way to one that lacks some.
It was built again with alerting rules exempt, and the test below then passed. But a recorded run with `--retention 160s` and no faults broke the promise that every declared query is answered from summaries, for good: a window or a range that comes near the retention always reads before the horizon.
Ending every cut that reads there would stop two answers at one cut from differing. It was not built, since it breaks the promise that a cut lasts 15 minutes, and makes no answer more right.
Withholding, from both sources, each step that reads before the horizon was tried too. It refuses for ever a window that is longer than the retention, which Prometheus answers. And one small disk then hides what all other servers still have.
Computing a replica's summaries anew when it drops a file would not do either, since the other replicas copy them, and drop theirs at other times.
Agreement on all servers takes a horizon that goes through the log and into the cut, and summaries that are computed anew each time it moves. [That closed it](../../../decisions/storage/retention-in-the-log.md). Only what one server alone has dropped for `--retention-bytes` still differs, with a warning.

**Test.** `TestBothSourcesAgreeBeyondTheRetention` and `TestEverySourceHidesWhatTheLogHasExpired` in `internal/query`.
