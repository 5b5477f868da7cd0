# An alert that fired again left a short gap in a healthy pair's `ALERTS`

**How it showed.** The time from one replica's first evaluation to the other's was a `gap` for good, which fails an export.

**Found by.** An independent test of clients.

**Cause.** A sender may begin a target that nobody has, but only if it had already let that go when the last owner did. Each replica ends an alert at a time of its own, so the later one was barred from its next life.
And if only one had had a brief alert, the other's next was taken for a target that had moved, and the time between was named.

**Fix.** A rule's first result after its lane has had none may begin the target too, and an alert never counts as moved.
Of 150 healthy pairs with four groups of alerts that come and go, 144 were named. With a target for each alert 80 were, with the first of these changes 25, and with both none.
The target for each alert was undone, so alerts of several groups [can still be named](../../open/a-name-of-many-groups-has-holes.md).

**Cost.** A late replica's result can go into a time at which answers were clean and empty, as a lone sender's does.

**Test.** `returns.txt` among the scripts of `TestScripts` in `internal/roster`, and `TestAnAlertOfOneEvaluationLeavesNoGapUntilItsNextLife`.
