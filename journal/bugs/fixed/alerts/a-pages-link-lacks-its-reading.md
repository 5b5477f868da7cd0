# A page's link did not have the rule's reading

**How it showed.** The link of `up == 0` for a host that died with its collector opened an empty answer. The manual had made an exception of this, where it had been promised otherwise.

**Found by.** An independent comparison of the promises of two releases.

**Cause.** The link was a client's query at the rule's cut, and a client could not ask for the reading *gone*.

**Fix.** If hosts were absent, `vouch_answer` has `reading=gone`, or `saved` for a rule that takes one reading. That is only for an instant query at a cut, and the answer warns that it is a reading. A server of 0.6 ignores it.

**Cost.** Such a link is answered from raw samples. The `generatorURL` still opens a client's query.

**Test.** `TestAPagesLinkHasItsRulesReading` in `internal/ruler`, and `TestADeadHostPagesAndIsNamedInOtherPages` in `tools/alerts`.
