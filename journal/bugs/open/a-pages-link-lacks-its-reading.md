# A page's link does not have the rule's reading (open)

**How it showed.** The link of `up == 0` for a host that died with its collector opens an empty answer. The manual had made an exception of this, where it had been promised otherwise.

**Found by.** An independent comparison of the promises of two releases.

**Cause.** The link is a client's query at the rule's cut, and a client cannot ask for the reading *gone*.

**Fix.** None yet.

**Test.** `TestAPagesLinkShowsWhatTheRuleHad` in `internal/ruler` is expected to fail.
