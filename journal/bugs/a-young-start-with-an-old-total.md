# An OTLP counter whose start is younger than its total fakes a spike (open)

**How it showed.** By reading. The counter's whole total shows as an increase since the stated start.

**Found by.** A developer.

**Cause.** A gateway adds a zero at any start that is between a second and five minutes old. A counter that did start then sends the same.

**Fix.** None yet.

**Test.** `TestAnOldTotalWithAYoungStartIsNoIncrease` is expected to fail.
