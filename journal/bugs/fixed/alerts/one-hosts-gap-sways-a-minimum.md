# A few missing hosts raised and resolved alerts

**How it showed.** One host of six was cut off. Its rate faded, and `min(rate(requests_total[2m])) < 5` paged. So did a rule on a drop of 5% when 5% of the hosts were silent, `rate(sum(x)[3m:]) < k` at the end of a gap, and `sum(rate(x[2m])) / count(up == 1)` in either direction. An alert resolved when the one host that caused it went dark.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** A group may lack one producer, or a tenth, and was then decided on all saved samples. Judging it strictly would hold such rules back whenever any host is missing, which in a large fleet is always. Apart from that, the zeros of `up` were taken to cancel in a ratio like samples that are missing.

**Fix.** Before such a group raises or ends an alert, the rule is evaluated again with the gaps filled: a counter goes on at its slope, any other stays as it was, and one that is back is joined up. If the outcome differs, the lack explains it, and the alert is unknown. The made-up samples can only keep an alert as it is. `absent`, `up == 0` and `count(x) < n` never see them. A total that is divided by a count of `up` is confirmed over the hosts that are there.

**Test.** `TestOneHostsGapRaisesNoRuleOnAMinimum`, `TestNoGapRaisesOrEndsAnAlert`, `TestAnAlertDoesNotResolveBecauseItsOneCauseWentDark`, `TestAFailingTargetRaisesNoRuleOnTheOthersTotals`, `TestWhatOneMissingHostCannotExplainPagesAtOnce`, `TestAPendingAlertFiresOnlyIfItStaysTrueInBothReadings` and `TestStepsThatAreCaughtUpAreWeighedLikeLiveOnes` in `internal/ruler`.

**Cost.** Each step at which such an alert would begin, fire or end is a query over raw samples, [now mostly those of the missing hosts alone](confirming-read-the-whole-fleet.md). If that is refused, takes 10 s or needs over 2 million samples of the missing series, the step is [decided as before](alerts-that-cannot-be-confirmed.md), since a busy cluster must still page. A true drop that is no larger than the missing hosts' share waits until they are back or down, and `VouchRulesUnknown` says so.
