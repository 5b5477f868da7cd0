# A hole in a new series' first request was clean

**How it showed.** A series began during an outage of Vouch, and its sender was later frozen for two minutes. A clean answer counted 8 samples where 16 were due.

**Found by.** Independent tests on real processes.

**Cause.** A few milliseconds of jitter in the measured interval added up over the backlog, so the series seemed to have its target's own timestamps. Its count then began level, and was taken to have judged every gap of the request.

**Fix.** A series is in step if its newest sample has the very time of a scrape, if its last three are whole intervals apart, or if it fits the interval in whole seconds. A first request's count speaks only if its samples leave no room for a missing scrape.

**Test.** `FuzzABacklogIsNamedForJustWhatItLacks`.
