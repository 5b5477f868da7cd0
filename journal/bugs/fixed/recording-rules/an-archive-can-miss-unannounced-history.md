# An archived step can lack history that no importer announced

**How it showed.** By reading, and in seed 1355 of the generated test of archives.

**Found by.** The author of [the rule for archives](../../../decisions/recording-rules/following-or-refusing.md).

**Cause.** Samples from an importer before 0.6, or under a raised `--max-late`, are found by counts. A step whose window has begun to expire, or that 0.3 archived, has none to compare. And a deletion of only a stale marker changes no count, so a later import computes that step again with the series that no longer ends.

**Fix.** A server reads what has come for such steps, and the ledger hears of a marker before it is deleted. [The decision](../../../decisions/recording-rules/following-or-refusing.md#what-counts-cannot-show) has both.

**Test.** `TestAStepIsNamedJustIfUnannouncedSamplesHaveComeForIt` and `TestADeletionOfAStaleMarkerAlone`. The generated test now plays both cases too.
