# One team's limit blanked another's panels

**How it showed.** A team passed its `--max-series` with 300 namespaces in a shared kube-state-metrics. Another team's `count(kube_pod_info)` got a 503, though it lacked nothing. One refused series with 200 labels did the same.

**Found by.** An independent tester, on real processes.

**Cause.** Refused series are described by their labels' values, in 4 KB. A label with more values than fit was taken to have any.

**Fix.** The description also keeps the selectors of the teams that its series belong to. A query that can match none of those teams' series lacks none of them.

**Cost.** Two encodings of format 7 have a new field. Shards know only the teams that have a `--max-series`.

**Test.** `TestOneTeamsRefusedSeriesNameNobodyInAnothersAnswer`.
