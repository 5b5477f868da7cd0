# A rule on `ALERTS` was decided wrongly when it caught up

**How it showed.** A rule with hysteresis stayed firing when live. After an outage the same samples left it inactive.

**Found by.** The outside review of 0.2.

**Cause.** Many steps were decided from one query, which saw `ALERTS` as it was before the first.

**Fix.** Such a rule catches up one step at a time. It also waits for the earlier rules of its group while those are catching up, where it gave up on any step over a minute old.

**Test.** `TestARuleOnItsOwnAlertsCatchesUpAsItRunsLive` and `TestARuleOnAlertsWaitsForOneThatIsCatchingUpButNotForOneThatIsStalled` in `internal/ruler`.

**Cost.** It catches up at no more than 20 steps a second.
