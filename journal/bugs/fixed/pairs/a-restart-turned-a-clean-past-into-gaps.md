# A replica's restart turned a clean past into gaps

**How it showed.** 120 series of a pair's host came and went. After one replica's restart, a query about a time that had been clean a minute before was refused. 0.6 has it too.

**Found by.** An independent test of clients, on real processes.

**Cause.** A lane keeps only so many of the times for which its series were away, and dropped the oldest though their time was not settled. It then claimed to have had the series throughout. Trouble has the audit read the past, which took each pause for a hole.

**Fix.** In format 9 the roster first settles that time, and then has all the producer's lanes forget it together. The audit never goes back before it, even for a backlog.
Keeping all times away until they are settled was rejected on paper: they have no bound, and each verdict reads them all.

**Cost.** A pair's lane may keep three times its allowance of them, where it kept twice. A gap in that time which only a lane's claim shows becomes final sooner than after 15 minutes.

**Test.** `TestAPairsTroubleNamesNoPastInWhichSeriesCameAndWent` in `internal/query`.
