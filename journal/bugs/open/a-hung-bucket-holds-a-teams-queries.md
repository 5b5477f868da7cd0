# A hung bucket holds up a team's queries of the present (open)

**How it showed.** While the bucket hung, a team's recent queries waited up to 10 s, or got a 429. Others' took milliseconds.

**Found by.** An independent test of the bucket.

**Cause.** A query that waits for the bucket gives up its core, and keeps its team's place.

**Fix.** None has been tried.

**Test.** `TestAQueryThatWaitsForTheBucketLeavesItsTeamsPlace` in `internal/query` is expected to fail.
