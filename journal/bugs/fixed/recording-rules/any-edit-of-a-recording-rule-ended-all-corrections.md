# An edit of any recording rule ended the corrections of every alerting rule

**How it showed.** An unrelated recording rule was loaded. A late sample then made an alert true for a step before that, and no correction was recorded.

**Found by.** A tester who checked every promise.

**Cause.** Steps that were decided by another expression must not be checked. The ledger took any change of the recording rules for a change of every alert's expression.

**Fix.** In format 5, it counts only for the alerts that may read a changed name: themselves, through other recording rules, or by a pattern.

**Test.** `TestOnlyTheRecordingRulesThatAnAlertReadsEndItsCorrections` in `internal/ruler/alert`.

**Cost.** An edit of recording rules looks through the text of every rule. In format 4 the ledger does as before.
