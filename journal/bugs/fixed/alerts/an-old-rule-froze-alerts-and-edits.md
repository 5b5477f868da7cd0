# After an upgrade, a rule with `@ end()` inside a subquery froze its alerts and held up every edit

**How it showed.** Version 0.2 had accepted such a recording rule, and an alert on it had worked. After the upgrade the alert neither fired nor resolved, and a change to any other file got a 400.

**Found by.** A tester of that fix.

**Cause.** [A fix](../recording-rules/selectors-without-a-name-lacked-recorded-series.md) made the expansion of that rule fail. But each edit expands all rules, and the scheduler relies on that check.

**Fix.** Such a rule is pasted in as it is, with a mark. That is right for an instant query of its name. A query fails only if it would evaluate the marked part at another time: in a graph, in a range or with an offset.

**Test.** `TestAnAlertFollowsARuleWithTheEndInsideASubquery` and `TestTheStartAndTheEndOfARuleAreItsOwnStep` in `internal/ruler`.

**Cost.** Such a rule has no graph, and its series cannot be looked up. An alerting rule on a range or an offset of it fails, where it used to be decided on wrong numbers.
