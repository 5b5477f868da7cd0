# An episode that lies in unknown steps never pages (a limit)

**How it showed.** A host was cut off for 200 s, and was too hot for 100 of them. Its backlog arrived, and nobody was paged. So it was for a total that was too low during a gap, once the gap was joined up. A `for` that had paused could also run out of true steps.

**Found by.** The project's own developers, by reading.

**Cause.** A step is decided once. One that was unknown and turns out true is only listed as a correction, and a gap that is joined up caused no review at all.

**Fix.** A rule is now reviewed when it stops holding a result back, so a gap that is joined up leaves a correction too. That costs one range query for each such rule.

**What failed.** Paging for those steps was built, and undone. A review that found such a step played the last 15 minutes again for that series. An episode that was over went to the outbox, unless its alert had fired since it began. That paged once for each real episode, on real processes too.
But the manual promises that a dark depot is one page, and that nobody is paged for the past. `TestADarkDepotIsOnePage` has a real spike of errors in the dark, and failed when that was sent afterwards. So this fix needs a change of those promises.

**Test.** `TestAnEpisodeInAGapIsCorrectedAndPagesOnlyIfItsRuleCatchesUp` in `internal/ruler` finds the correction and no page.

**Why it is a limit.** A review of every open loss and wrong answer found that this breaks no promise, or cannot be helped. A Prometheus that is pushed to does not page for the past either. A correction is recorded.
