# A raised retention missed what a team had archived before it was widened

**How it showed.** A team went from `{ns="a"}` to `{ns=~"a|b"}`, and then raised its `vouch_retention`. Its earlier points still expired at the old one.

**Found by.** An independent test on real processes.

**Cause.** A retention reached only terms with equal labels. A team's `=` matcher is a label of its rules, and a pattern is not.

**Fix.** Across a change of selector, it is enough that no label has different values.

**Cost.** None.

**Test.** `TestARaiseReachesWhatATeamArchivedBeforeItWasWidened`.
