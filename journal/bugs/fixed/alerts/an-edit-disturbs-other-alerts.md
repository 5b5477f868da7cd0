# An edit resolved another rule's alert

**How it showed.** A rule was added above a firing one with its name and labels. Or a `PrometheusRule` of an earlier namespace got a group with another's name. The firing alert resolved, and paged again after its `for`.

**Found by.** Independent tests on real processes.

**Cause.** A rule's ID came from its place among its namesakes, and from its group's name, which depends on the other objects. `vouch rules diff` went by the same.

**Fix.** The edit's writer matches new rules to old ones: within one object first, and by all fields, by the expression, by its selectors, and only then by order. The log has each ID that differs from what the rule's place would give, so saved rules keep theirs.

**What is left.** If one edit changes a rule's selectors and adds a namesake above it, nothing says which of the two is the old one.

**Tests.** `FuzzAnEditLeavesEachNamesakeItsID`, `TestANewNamesakeLeavesAFiringAlertAlone` and `TestADiffListsOnlyTheNamesakeThatIsNew`.
