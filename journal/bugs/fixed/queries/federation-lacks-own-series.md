# `/federate` lacks the cluster's own series

**How it showed.** A host was absent. A scrape of `vouch_producer_absent` or `vouch_producer_up` had no series, and called itself clean.

**Found by.** An independent test of clients.

**Cause.** Of the series that the cluster makes up, a selection adds only `ALERTS`.

**Fix.** A selector on the exact name of one of the cluster's own metrics reads that, as a query does, and nothing that was sent under the name. It holds for remote read and exports too, and costs nothing else.

**Test.** `TestTheWaysOutHaveTheClustersOwnSeries` in `internal/server/api/promapi`.
