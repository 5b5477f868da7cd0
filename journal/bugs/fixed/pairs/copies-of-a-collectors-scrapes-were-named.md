# A collector's host was named for nothing after a pusher had copied its scrapes (fixed)

**How it showed.** Four pinned seeds of the simulation failed once pairs had one sender a turn. None had a lost sample or an unnamed gap.

**Found by.** CI.

**Cause.** Each was traced by printing the host's batches, terms and verdicts.

| seeds | what happened |
| --- | --- |
| 40000328, 10547 | A series with a job of its own is a target without an `up`. When it ended, that passed for a failed scrape. A silent rival was in step, so the collector's marker was published a millisecond early, and that millisecond was named. |
| 40000022 | A value was pushed before the target's first term, and its sender later turned out to scrape. No term was to show the value, so the audit named its step. |
| 40000027 | A pusher's first gap was longer than the interval. Its value counted as overdue a second before the next owner's punctual scrape. |

**Fix.** A collector's marker in a target without an `up` keeps its time, unless its lane lacks the series there. The audit leaves the time before the first term to a lane that had yet to scrape. A first gap names no closed tail of one step.

**Test.** Those seeds, in `TestADisturbedHostThatLacksNothingIsNotNamed`, `TestSeedsThatFoundBugs`, `TestCopiesOfACollectorsScrapesCarryItsSeriesOn` and `TestAPusherWithNoScheduleHidesNoSilence` in `tools/sim`.
