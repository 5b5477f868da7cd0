# One team can affect another (open)

**How it showed.** Its limit can blank another's panels, and a shared `instance` mutes `HostDead`. Its rule hides another's pushed `ALERTS` of that name, and its `vouch_retention` archives another's series. Any writer can change a metric's help. Revived series pass `--max-series`.

**Found by.** Independent tests on real processes.

**Cause,** as read from the code. Ownership is judged for a whole producer, or a whole name. Only a new series asks the quota.

**Fix.** None yet.

**Test.** `TestOneTeamsRefusedSeriesNameNobodyInAnothersAnswer`, `TestASeriesThatHasEndedDoesNotComeBackBeyondItsTeamsLimit`, `TestATeamsDeadHostPagesThoughAnotherTeamHasItsInstance` and `TestATeamsRuleDoesNotHideAnothersPushedAlertOfThatName` are expected to fail.
