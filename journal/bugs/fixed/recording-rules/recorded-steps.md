# Ranges and times of recorded names were wrong

**How it showed.** Two groups recorded one name, at 5 s and at 30 s. `sum_over_time` counted the steps of whichever came first for both. And `timestamp(r offset 5m)` was the time of the query.

**Found by.** The outside review of 0.2.

**Cause.** A selector became one subquery at the first rule's interval. With an offset, it was wrapped in `last_over_time`, whose result bears the query's time.

**Fix.** Each rule keeps to its own steps. `timestamp` becomes `ts_of_last_over_time`, also over an archive. An archive still has one interval for all the rules of its name.

**Test.** `TestRecordedNamesKeepToTheStepsOfTheirRules` and `TestWhatIsSentUnderAnArchivesAliasChangesNothing` in `internal/ruler`.

**Cost.** A range over namesakes evaluates them all at the longest step that divides their intervals.
