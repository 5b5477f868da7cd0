# Widening a team's selector resolved its alerts

**How it showed.** A team went from `{namespace="a"}` to `{namespace=~"a|b"}`. Its firing alert was resolved, and was pending again for its whole `for`.

**Found by.** An independent tester, on real processes.

**Cause.** A team's rules get the labels of its `=` matchers, and a rule with other labels was taken for another rule.

**Fix.** Rules that find no earlier version are matched again without those labels.

**Test.** `TestATeamsAlertGoesOnFiringAsItsSelectorWidensAndNarrows`.
