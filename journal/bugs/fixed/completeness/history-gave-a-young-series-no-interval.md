# A series with one live sample learned no interval from its imported history

**How it showed.** In untidy fleet 9702180, a series had ten minutes of history and one live sample. It lost its next five, and answers about that time were clean.

**Found by.** The simulation, or another of the project's random tests.

**Cause.** An import's stated interval was taken only for a sample that was its series' newest.

**Fix.** It is also taken from history that leads up to a series' only live sample.

**Test.** `TestHistoryGivesAnIntervalToASeriesWithOneLiveSample`.

**Cost.** It takes format 5.
