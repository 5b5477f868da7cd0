# A graph that raw samples would answer was refused for its summaries

**How it showed.** A graph of 12,000 short-lived pods was answered. Asked again over a little less time, it got a 422 for memory at every try. `source=exact` answered it.

**Found by.** An independent test of held views.

**Cause.** The second look goes to summaries, where a placeholder reserved up to 256 points for each series, and was charged for each point again. That refusal was returned, and raw samples were not tried.

**Fix.** A series that begins after the first step gets its room as it grows, so that graph now comes from summaries. One that is still too large for them goes on to raw samples, unless it asks for `source=summary`.

**What it cost.** A query that fits neither way is now tried both ways before it is refused.

**Test.** `TestAGraphThatRawSamplesAnswerIsNotRefusedForItsSummaries` and `TestAGraphThatIsTooLargeForSummariesGoesOnToRawSamples`.
