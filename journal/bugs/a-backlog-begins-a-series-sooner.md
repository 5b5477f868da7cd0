# A replica's backlog begins a series before a clean answer that lacked it (open)

**How it showed.** One replica was cut off for a minute, and saw a series begin or resume at 75 s. The other first saw it at 84 s, so an answer for 80 s was clean without it. After the backlog, that answer had it.

**Found by.** A tester, on real processes.

**Cause.** An absent replica does not hold the seal. Its first value is still published if it is over half an interval before the other's first.

**Fix.** None yet.

**Test.** `TestABacklogBeginsNoSeriesBeforeACleanAnswer` is expected to fail.
