# Rules misjudged a failing namesake, a young archive and samples dropped for room

**How it showed.** One of two rules with the same name failed for 30 s: an alert resolved, and "too low" paged. An error budget that was overspent on a young archive paged nobody. After `--retention-bytes` had dropped samples, rules decided on the rest.

**Found by.** The outside review of 0.2.

**Cause.** The first and the last were only warnings, which rules do not read. Of an archive with a gap nothing was trusted, and a page that was held back counted only if some producer was named.

**Fix.** All three are holes in what the rule reads. What is computed from one is withheld, and the rule decides what the hole cannot explain. A failing rule keeps its labels, so its namesakes still page and resolve.

**Test.** `TestAFailingRuleLeavesOnlyItsOwnSeriesUnknown`, `TestAYoungArchivePagesForWhatItHas` and `TestSamplesThatWereDroppedForRoomDecideNothing` in `internal/ruler`.

**Cost.** A rule that lacks over a tenth of its window in this way resolves nothing, and raises `VouchRulesUnknown`.
