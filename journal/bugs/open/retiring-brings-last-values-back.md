# Retiring a dead host brings its last values back (open)

**How it showed.** Two of four hosts died, and `sum(up) < 3` paged. They were retired within five minutes. The page resolved, the sum was a clean 4, and it paged again when the lookback was over.

**Found by.** An independent test of alerts.

**Cause.** Retiring ends series without a marker. It also closes their absence, from which rules had their zeros.

**Fix.** None has been tried.

**Test.** `TestRetiringDeadHostsResolvesNoPageForTooFew` in `internal/ruler` is expected to fail.
