# A retired host's backlog is clean for the series whose pieces have not come (open)

**How it showed.** With `--retire-after 25s`, the recorder's seed 280012 got eight clean answers that lacked a pair's scrapes, and three later changed. The host had been silent for longer than that, and its backlog was arriving.

**Found by.** [The last check of 0.6](../../checks/last-check-of-0.6.md).

**Cause.** Retiring ends every series. A backlog's first piece brings back only the series that it has, so those of the sender's other queues are still ended, and an answer about them names nobody. One sender does the same.
In generated outages it showed only where one queue was 8 s behind another, and never with whole scrapes. The recorder's run was not kept, so this is the cause of its symptom, and perhaps not its only one. It takes an outage longer than `--retire-after`, a day by default.

**Fix.** Not tried. A sample from before a retirement for silence shows that it was wrong, so all the series that it ended could be expected again.

**Test.** `TestARetiredHostIsNamedForAllItsSeriesOnceItsBacklogComes` in `internal/roster`, which is expected to fail.
