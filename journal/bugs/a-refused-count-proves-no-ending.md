# A target with a refused `up` is named if it recovers with fewer series (open)

**How it showed.** A team's token could not write a target's `up`. The target failed, and came back without one series. Answers named a `gap`, which lasts five minutes.

**Found by.** An independent tester, on real processes.

**Cause.** Only the scrape's count of samples proves that the series has ended, and is not in a stalled queue. That count is refused with the `up`.

**Fix.** None yet. The gateway could pass the count on. Undoing [the fix that led to it](a-teams-refused-up-made-failures-clean.md) would bring back wrong answers.

**Test.** `TestATargetWithARefusedUpMayComeBackWithFewerSeries` is expected to fail.
