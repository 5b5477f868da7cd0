# One team can affect another (open)

**How it showed.** Any writer can change a metric's help.

**Found by.** Independent tests on real processes.

**Cause.** Descriptions go by a whole name.

**Fix.** None yet.

**Test.** `TestAnotherWriterCannotDescribeATeamsMetric` is expected to fail.
