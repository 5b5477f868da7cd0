# The hosts that are left page for a share of the fleet (open)

**How it showed.** Four of a depot's ten hosts were cut off, and its traffic eased to 81% of the mean. Rules for under 55% of the mean paged. The same bound as a constant was held back.

**Found by.** An independent test of alerts.

**Cause.** To try any number of hosts like those that are left, `overlay.Scaled` multiplies all totals alike. That cancels out between totals of different hosts.

**Fix.** None has been tried. Only the totals that lack hosts should be scaled.

**Test.** `TestTheHostsThatAreLeftPageForNoShareOfTheFleet` in `internal/ruler` is expected to fail.
