# A replica that is far behind can have its host named for nothing (open)

**How it showed.** One replica is over 15 minutes late. In 5 of 300 worlds of the family `late`, the host is named for a time of which one replica has every scrape. In 2, it is named after both have removed it.
In 1 of 300 worlds of `deletions`, a sender that is 25 s late has some of the deleted time named. No answer is wrong.

**Found by.** The developer who added those families, and [an independent reading](../../checks/changed-checks-12.md).

**Cause.** Not traced.

**Fix.** None was tried.

**Test.** `TestAHostIsNotNamedForAReplicaThatIsFarBehind`, which is expected to fail.
