# A retired host's backlog was clean for the series whose pieces had not come

**How it showed.** With `--retire-after 25s`, the recorder's seed 280012 got eight clean answers that lacked a pair's scrapes, and three later changed. The host had been silent for longer than that, and its backlog was arriving.

**Found by.** [The last check of 0.6](../../../checks/last-check-of-0.6.md).

**Cause.** Retiring ends every series. A backlog's first piece brings back only the series that it has, so those of the sender's other queues are still ended, and an answer about them names nobody. One sender does the same.
In generated outages it showed only where one queue was 8 s behind another, and never with whole scrapes. The recorder's run was not kept, so this is the cause of its symptom, and perhaps not its only one. It takes an outage longer than `--retire-after`, a day by default.

**Fix.** From format 9, a new sample from before a retirement has all the series expected again that its sender lost by that retirement.

**Cost.** One such sample names the host for all those series, until they come or are retired again.

**Test.** `TestARetiredHostIsNamedForAllItsSeriesOnceItsBacklogComes` and the script `lapsing/retiring.txt` in `internal/roster`. The recorder's seed was not played again.
