# A Prometheus that restarted without its rules paged `HostDead`

**How it showed.** The guide's step 6 restarts Prometheus in agent mode. A page with no instance followed, though all hosts were live.

**Found by.** Independent testers, on real processes.

**Cause.** Its rules' results make up the producer with no name, and a restart sends no stale markers.

**Fix.** That producer is no dead host if the cluster's own rules record all its series, and each of its senders has a live host. Leaving it out always would lose the page for an edge that sends only totals.

**Test.** `TestCopiesOfRecordedSeriesThatStopAreNoDeadHost` in `internal/ruler`.
