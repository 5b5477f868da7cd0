# Lookups lacked the recorded series that had been brief

**How it showed.** A query found five series of a recorded name. `series` and label values listed two, with no warning.

**Found by.** The outside review of 0.2.

**Cause.** Over a long range only one step a minute was evaluated, and a series that ends with a stale marker may fall between those.

**Fix.** Every step is evaluated, 1,440 at a time.

**Test.** `TestLookUpsFindARecordedSeriesThatLivedForOneStep` in `internal/ruler`.

**Cost.** At 15 s, a lookup over days evaluates four times as many steps, and one over weeks more still.
