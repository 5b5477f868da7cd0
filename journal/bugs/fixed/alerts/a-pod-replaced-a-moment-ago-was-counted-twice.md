# A pod that had been replaced under a second ago was counted beside its successor

**How it showed.** In a deploy whose new pods started before the old ones stopped, without stale markers, `sum(connections) < 1300` resolved though the total was 1200. It stayed resolved, since [last values keep an alert from beginning](../../../limits/old-pods-delay-a-page.md). In a deploy with pauses, too high a total paged falsely.

**Found by.** A tester of the fixes to alerting rules, and the false page by the developer who fixed it.

**Cause.** Old and new pods are paired in a pass over the whole fleet, which all rules share for a second. But a step is complete just as the last pod that it waits for is found silent, or sends its first sample. If another rule had made the pass a moment earlier, that pod had no pair, and the old one's last value counted.

**Fix.** Before an alert changes, the pass is made again if the query has seen a producer fall silent, or begin, that the pass had not.
Newcomers were at first noticed by the latest first sample, which missed one that arrived after a later one. They are now noticed by their position in the log.

**Test.** `TestAPodThatWasReplacedAMomentAgoChangesNoAlert` and `TestAPodWhoseFirstSampleArrivesAfterALaterPodsIsPairedAtOnce` in `internal/ruler`.

**Cost.** Up to one more pass for each producer that falls silent or begins, if an alert is about to change just then. That was not measured on a large fleet.
