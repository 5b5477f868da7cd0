# A `helm upgrade` from 0.3 pages its first node's targets (open)

**How it showed.** The chart replaces the first node's collector before the servers. Its targets are silent until those are upgraded, and page as dead.

**Found by.** It is what [an earlier fix](helm-upgrade-stopped-all-ingest.md) left.

**Cause.** The new collector tells older servers that its targets are waiting. Servers of 0.3 cannot be told that.

**Fix.** None yet.

**Test.** None. It takes servers of 0.3, and the time until they page.
