# A failover names a step that was clean (open)

**How it showed.** The replica that was shown ended one series, and the other went on with it. A step just after that was clean and empty. Once the other had taken over, the same step was a `gap`, and refused. No value was wrong.

**Found by.** An independent test of the core.

**Cause.** While the two disagree, `holeFinder.lasting` leaves the first grace clean. When the failover ends that, it names the whole time, whatever the ledger has as clean.

**Fix.** None has been tried.

**Test.** `TestAFailoverNamesNoStepThatWasClean` in `internal/roster` is expected to fail.
