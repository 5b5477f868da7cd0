# `vouch retire --match` took hosts that were sending

**How it showed.** Two sites shared `instance` names, and one was switched off. The command retired the other's hosts too, whose samples came 40 s late. Until their next push, clean answers gave 11 for 30, and an alert paged.

**Found by.** An independent test of alerts.

**Cause.** A producer is listed as absent if any one `up` is overdue. The command takes that for silence, and retiring ends all the producer's series.

**Fix.** From format 9, the shard ends only the series that are overdue. One that is on time goes on being waited for. If it sends nothing more it ends where it fell silent, so a script may still stop a host and retire it at once.
Refusing the order for such a host would have broken those scripts.

**Cost.** Answers wait for a host that is retired while on time until it is overdue, as for any host that stops. A series that dies before its first sample after the order is retired, and pages nobody.

**Test.** `TestRetiringASilentSiteLeavesItsNamesakeWaitedFor` in `internal/ruler`, and the script `lapsing/retiring.txt` in `internal/roster`.
