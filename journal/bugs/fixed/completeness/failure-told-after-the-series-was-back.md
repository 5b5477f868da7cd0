# A failure stayed clean if its series came back before any word of it

**How it showed.** A new target's `up` was in a queue that had stalled, while its other series failed and recovered in another. That time was a clean 0 for good. The same happened if a gateway's word came after the series' next sample. A marker was also read too soon if its labels pointed to another target, or if the scrape before it had been late. And one that ended a series was named for good if the last `up` to have come was 0.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** A marker with no `up` in sight is an ending, and nothing was left of it once the series had resumed.

**Fix.** A producer keeps such times for 2 hours, without naming them, and holds late failures against them. Beyond 32 they are merged, which names more. A marker waits for any `up` that is due, unless it is its own target's turn.

**Test.** `TestAFailureIsNamedThoughItsSeriesCameBackBeforeAnyWordOfIt` and `TestAMarkerAwaitsTheUpOfItsScrape`.

**Cost.** Checkpoints have these times from format 5.
