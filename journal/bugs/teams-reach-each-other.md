# One team can affect another (open)

**How it showed.** Any writer can change a metric's help. Series that it sends under another's `instance`, with no `up` of its own, keep that producer from being absent.

**Found by.** Independent tests on real processes. The last is what [a fix](a-shared-name-hid-a-teams-own.md) left.

**Cause.** Descriptions go by a whole name. Series without an `up` look like those that one kube-state-metrics has for many teams.

**Fix.** None yet.

**Test.** `TestAnotherWriterCannotDescribeATeamsMetric` and `TestATeamsSeriesWithoutAnUpDoesNotMuteAnothersHost` are expected to fail.
