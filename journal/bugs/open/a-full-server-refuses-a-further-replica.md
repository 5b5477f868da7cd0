# A full server refuses known series from a further replica (open)

**How it showed.** A replica that joins while the server is full gets a 400 for series that the other replica is sending. The manual had made an exception of this, where it had been promised otherwise.

**Found by.** An independent comparison of the promises of two releases.

**Cause.** Each sender's copy of a series takes memory of its own, like a new series.

**Fix.** None yet.

**Test.** `TestAFullServerTakesKnownSeriesFromAFurtherReplica` in `internal/roster` is expected to fail.
