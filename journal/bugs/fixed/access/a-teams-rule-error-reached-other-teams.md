# A team's failing rule showed its series to other teams

**How it showed.** A team with the selector `{ns=~"b.*"}` recorded `load` with a join that failed. Another team asked for `sum(load)`, and its warning quoted all the labels of two of the first team's series.

**Found by.** [An independent check](../../../checks/promise-check-11.md), which looked for one team's words in all that another could read.

**Cause.** A selector was bound to every rule of its name, unless the rule set the label to another value. A team with several values has rules that only keep the label. Their results were filtered out, but their errors were not.

**Fix.** A selector is not bound to a rule that has the label only from selectors which take other values. That is the test by which teams are kept apart, so it holds for any two. The checker wrote this fix.

**Test.** `TestASelectorReadsNoRuleOfAnotherTeam` in `internal/query/recording/rulebook`.

**A second reading** found that fix sound for teams' rules, and the same leak through the cluster's own: a join that failed on one team's series quoted them to every team that read the rule, or a rule above it.
An error now quotes to a query only the series that fit one of its selectors, and `{...}` for the others. That needs no knowledge of teams, and so also holds for their alerts and templates. `TestTeamsShareACluster` shows it.
