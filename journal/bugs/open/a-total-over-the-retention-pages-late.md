# An alert on a total over just the retention pages late after an expiry (open)

**How it showed.** With four hours of retention, `r and sum_over_time(r[4h]) > 100` of a recorded `r` was unknown just after samples had expired. That lasts for up to the window of `r`'s own rule.

**Found by.** The project's own developers, as they repaired the same for means and quotients.

**Cause.** It came with [the fix for a false page](../fixed/recording-rules/expired-steps-shrink-an-alerts-window.md). The total lacks its oldest steps, so it is unknown. One that is too high already still pages, but only if all the rule's windows are alike.

**Fix.** None has been tried. To make do with the steps that are left, as a mean does, would bring back the false page of a total that is too low.

**Test.** `TestATotalOverTheWholeRetentionIsDecidedAfterAnExpiry` in `internal/ruler` is expected to fail.
