# A loss just after a pushed result's first sample is clean (open)

**How it showed.** A pair pushed a new recording rule's result every 5 s, under a name without a colon. Both replicas lost some pushes after its first sample. The hole of 12 s was clean, though the host's scraped series were named for that time.
One sender alone shows it too. With a colon in the name, or three samples before the loss, it is named.

**Found by.** An independent test of imports, in about one of 240 generated hosts.

**Cause.** Such a result [passes for a series that its target dates](../fixed/pairs/a-young-result-counts-twice.md) until its own timer has shown. That is probably why no sample is expected of it. It was not traced.

**Fix.** None has been tried.

**Test.** `TestALossAfterAResultsFirstSampleIsNamed` in `internal/roster` is expected to fail.
