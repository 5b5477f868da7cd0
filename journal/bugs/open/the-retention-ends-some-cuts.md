# The retention ends some cuts early (open)

**How it showed.** With a retention of minutes, 30 repeats of instant selectors were refused as `cut_expired`, though every sample that they had used was still there. No answer was wrong.

**Found by.** An outside recorder, once it no longer excused this.

**Cause.** An expiry is a deletion of all series before a time, and a cut ends if a deletion meets the times that its query may read. Those include the five minutes of lookback.

**Fix.** None yet. Leaving the lookback out is wrong: a series whose last sample has just expired would silently leave the repeat, and the raw store no longer shows that there was one.
The sound way is to hide expired samples only from later positions, and to keep their files for a cut's life.

**Test.** `TestACutOutlastsAnExpiryInItsLookback` in `internal/query` is expected to fail.
