# An outage lost a page that rested on a delayed recorded name

**How it showed.** A recording rule had `query_offset: 90s`, and an alert in another group read it. A queue was deep for 45 s, and the server was then down for 100 s. The alert never fired. Rechecks also made false corrections.

**Found by.** An independent test of alerts.

**Cause.** What had been recorded went by when the cut was taken, and not by the alert's step. So live steps saw the name 90 s back, steps that were caught up saw it at their own time, and what lay between was never seen.

**Fix.** An alert's query is rewritten to read only what had been recorded when its step was due: `r` becomes `r offset 90s`, and `r[5m]` becomes `r[210s] offset 90s`. Catching up, rechecks, readings and links then need nothing more, and [the shift](../../../decisions/alerts/offsets.md) keeps it from waiting for late hosts twice.

| option | outcome |
| --- | --- |
| Tell the engine when the step was due | Not built. It differs by step, so a catch-up and a recheck would take a query for each, and a link could not repeat the answer. |
| Have the alert wait as long as the name, as a recording rule does | Not built. A rule that also reads raw samples would page later than in Prometheus. |
| **Rewrite the query** | Kept. |

**Cost.** One more parse of such a rule at each edit of the recording rules. Beside Prometheus, `rate` and `increase` can differ by half a step's extrapolation.
A selector that matches rules with several delays goes by the shortest. One that takes any name is not rewritten.
A rule that reads such a name beside the present now [waits for the name's late hosts twice](../../open/mixed-offsets-wait-twice.md). Before, it made up for that wait by seeing later steps.

**Test.** `TestAStepSeesWhatWasRecordedWhenItWasDue` in `internal/ruler` holds 11 spellings to Prometheus's very steps: live, after outages and on late samples. See also `TestTheLinkOfACaughtUpStepHasWhatWasRecordedThen`.

**A bug of the fix.** Every selector was rewritten, and an independent test of the fix found three harms with no fault at all.

- A selector went by the slowest of its rules. So one site's `query_offset: 5m`, even in a team's file, made every site's page 5 minutes late. It now goes by the quickest rule that is loaded.
- A subquery was shortened, though its last steps repeat the newest value. A steady `sum_over_time(r[5m:15s])` was a fifth too low. A window that is shorter than the delay was read whole, so `absent_over_time` of it did not fire.
- A query that also reads the present cannot be shifted, and waited for late hosts twice: with samples 45 s late, it paged 45 s later than before.

Queries of the last two kinds are no longer rewritten, so [the old bug is open for them](../../open/an-outage-skips-delayed-steps-beside-the-present.md). [Sent namesakes still wait](../../open/a-sent-series-waits-for-its-recorded-namesake.md).
`TestADelayedNameDelaysNothingElseThatAnAlertReads` holds such pages to Prometheus's times.
