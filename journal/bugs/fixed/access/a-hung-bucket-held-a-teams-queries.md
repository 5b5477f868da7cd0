# A hung bucket held up a team's queries of the present

**How it showed.** While the bucket hung, a team's recent queries waited up to 10 s, or got a 429. Others' took milliseconds.

**Found by.** An independent test of the bucket.

**Cause.** A query that waits for the bucket gave up its core, and kept its team's place.

**Fix.** A team's queries and look-ups of moved days have a line of their own. Giving up the place during each wait was rejected: a server cannot tell whether another waits for the bucket or computes, so the team's work elsewhere would have had no bound.

**Cost.** A team can have half as many more queries at once, if they read moved days.

**Test.** `TestAQueryThatWaitsForTheBucketLeavesItsTeamsPlace` in `query`.
