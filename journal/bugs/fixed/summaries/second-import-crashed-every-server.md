# A second import crashed every server

**How it showed.** History with a series that had ended was imported, the host then pushed, and the import was run again. All servers panicked, and again after a restart.

**Found by.** An independent test of the roster.

**Cause.** The ended series had been forgotten. Its replay got a column, but all its samples were dropped as replays, so the splice never heard of that column. `WasEnded` indexed it.

**Fix.** The splice has every column of its producer, from `Producer.addColumn` on, also after a checkpoint that lacked some. The checks of its length are gone.

**Test.** `TestAnImportOfAForgottenSeriesCanBeRepeatedBesideALiveSender`.

**Cost.** None.
