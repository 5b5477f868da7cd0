# `/federate` lacks the cluster's own series (open)

**How it showed.** A host was absent. A scrape of `vouch_producer_absent` or `vouch_producer_up` had no series, and called itself clean.

**Found by.** An independent test of clients.

**Cause.** Of the series that the cluster makes up, a selection adds only `ALERTS`.

**Fix.** None has been tried.

**Test.** `TestFederationHasTheClustersOwnSeries` in `internal/server/api/promapi` is expected to fail.
