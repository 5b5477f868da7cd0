# One team can affect another (open)

**How it showed.** A shared `instance` mutes `HostDead`. Its rule hides another's pushed `ALERTS` of that name, and its `vouch_retention` archives another's series. Any writer can change a metric's help.

**Found by.** Independent tests on real processes.

**Cause,** as read from the code. Ownership is judged for a whole producer, or a whole name.

**Fix.** None yet.

**Test.** `TestATeamsDeadHostPagesThoughAnotherTeamHasItsInstance` and `TestATeamsRuleDoesNotHideAnothersPushedAlertOfThatName` are expected to fail.
