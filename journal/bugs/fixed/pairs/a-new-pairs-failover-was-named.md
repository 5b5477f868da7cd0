# A failover in a pair's first moments was named

**How it showed.** One replica failed three scrapes, 30 s after both had begun. The 2 s until the other's next scrape were withheld for good.

**Found by.** A tester, on real processes.

**Cause.** A sender that is alone has its stale markers published. The verdict took the failing one to have been alone unless the other had begun well before.

**Fix.** The other need only have had the series before the marker. A marker that was published all the same is found by the comparison of the senders' views, as for an older pair.

**Test.** `TestAFailoverIsNamedOnlyWhereItsMarkerIsPublished`, which also has the second replica heard only minutes later.
