# A pair's late value was missing from clean answers while it waited for the leader

**How it showed.** With pairs, the judge found one wrong point in 1,000 answers, at the scrape with which the pair took over from the preloaded history.

**Found by.** The judge. That answer was not traced itself. `TestQueuesThatStall` was written for it, and showed a clean hole in about half of its pairs.

**Cause.** A waiting value held the seal only if it had come within 20 s and its interval was known. Its lane covered that time, so the verdict did not name it either.

**Fix.** A first value holds the seal whatever its interval, and the verdict names any waiting value that answers lack and that holds none.

**Test.** `TestQueuesThatStall`.
