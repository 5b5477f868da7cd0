# A failover names a step that was clean (open)

**How it showed.** The replica that was shown ended one series, and the other went on with it. A step just after that was clean and empty. Once the other had taken over, the same step was a `gap`, and refused. No value was wrong.

**Found by.** An independent test of the core.

**Cause.** While the two disagree, `holeFinder.lasting` leaves the first grace clean. When the failover ends that, it names the whole time, whatever the ledger has as clean.

**What failed.** Leaving out of an ended dispute what the ledger has of its first grace. That passes this test, but the ledger is also clean where the other sender was cut off, and its backlog shows the series later.
`TestACollectorThatIsCutOffIsNotWaitedForLikeOneThatWasStopped` demands that no such step stays clean and empty. Once the backlog is in, the lanes say the same in both worlds. So a fix needs a record, for each series, of the disputes that were known in time.

**Test.** `TestAFailoverNamesNoStepThatWasClean` in `internal/roster` is expected to fail.
