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

**Cost.** One more parse of such a rule at each edit of the recording rules. Beside Prometheus, `rate` and `increase` can differ by half a step's extrapolation, and a subquery lacks the repeats of the last value at its end. A window that is shorter than the delay, and always empty there, is read whole.
A selector that matches rules with several delays goes by the longest. One that takes any name is not rewritten.
A rule that reads such a name beside the present now [waits for the name's late hosts twice](../../open/mixed-offsets-wait-twice.md). Before, it made up for that wait by seeing later steps.

**Test.** `TestAStepSeesWhatWasRecordedWhenItWasDue` in `internal/ruler` holds 13 spellings to Prometheus's very steps: live, after outages and on late samples. See also `TestTheLinkOfACaughtUpStepHasWhatWasRecordedThen`.
