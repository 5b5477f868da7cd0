# `vouch retire --match` takes hosts that are sending (open)

**How it showed.** Two sites shared `instance` names, and one was switched off. The command retired the other's hosts too, whose samples came 40 s late. Until their next push, clean answers gave 11 for 30, and an alert paged.

**Found by.** An independent test of alerts.

**Cause.** A producer is listed as absent if any one `up` is overdue. The command takes that for silence, and retiring ends all the producer's series.

**Fix.** None has been tried.

**Test.** `TestRetiringASilentSiteLeavesItsNamesakeWaitedFor` in `internal/ruler` is expected to fail. It retires the producer that the command would choose.
