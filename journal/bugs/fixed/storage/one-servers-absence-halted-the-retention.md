# One server's absence halted the retention

**How it showed.** One of three servers was off for 150 s. Once it was back, all three put off expiry by that long.

**Found by.** An independent test of the fixes that came before.

**Cause.** It noted its own absence as a leap, and the others copied any leap that was newer than theirs.

**Fix.** Servers tell each other since when the cluster has run without a break, and keep that across a short restart. No leap lies after it.

**Test.** `TestOnlyTimeInWhichAllServersWereOffIsALeap` in `clock`.

**Cost.** None known.
