# A null in OTLP's JSON became a sum of 0, or lost its export

**How it showed.** JavaScript writes NaN and infinity as `null`. Such a sum of a summary or an exponential histogram was saved as 0, and such a bound got the whole export a 400.

**Found by.** An independent tester of an earlier fix.

**Cause.** A null field was taken as not set, and a null in a list was not rewritten.

**Fix.** A null sum is NaN. A null bound is the infinity that fits its place.

**Test.** `TestANullSumIsNoZeroAndANullBoundIsInfinite`.
