# A collector that had seen two clusters joined one as soon as the other was silent

**How it showed.** Its `--servers` were of two clusters, so it sent nothing. Then those of one restarted, and it sent its spool to the other and stayed there.

**Found by.** A tester who checked every promise.

**Cause.** Each roll call was judged alone.

**Fix.** Until it has chosen, a collector remembers the last cluster that each server named. The disagreement lasts until that address names another, or the collector is restarted.

**Test.** The last story of `TestACollectorKeepsToItsClusterUntilAnotherHasTakenItsPlace` in `internal/collector/uplink`.

**Cost.** Stopping the wrong cluster no longer frees such a collector. It must be restarted.
