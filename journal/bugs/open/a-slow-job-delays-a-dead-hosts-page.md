# A dead host's slow job delays the page for its quick one (open)

**How it showed.** Pushed hosts had a job of 5 s, and some had one of 60 s too. `up == 0` for the quick job paged 35 to 45 s after a death. It took 90 to 95 s if the slow job's next scrape was due 10 to 35 s after the death.
No other fault is needed.

**Found by.** An independent test of imports.

**Cause.** It is not traced. A pushed target is given [1.1 intervals for the markers of a removal](../fixed/alerts/dead-pushed-targets-page-late.md). The times suggest that the whole host waits for the slow job's, once that is overdue.

**Fix.** None has been tried.

**Test.** `TestASlowJobDelaysNoPageForAQuickOne` in `internal/ruler` is expected to fail.
