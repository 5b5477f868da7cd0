# An import did not close the gap of a pod that had left with its day

**How it showed.** Five missing scrapes were imported. All samples were there, and the time stayed named and withheld.

**Found by.** An independent test of the bucket.

**Cause.** The import makes a new producer. A query joins that with the one in the object, whose gaps nothing can change.

**Fix.** Where two lives of a producer overlap a plain gap, the query reads its selected series there. If each has its usual samples throughout, the gap is dropped for that query.

**Not chosen.** Bringing the producer back into the roster: applying the log never reads the bucket.

**Test.** `TestAnImportClosesOnlyTheGapsThatItFillsOfADepartedPod` in `query`.

**Cost.** A read for each such gap, and 24 bytes for each departure that a query goes through. A gap that is filled in part stays named whole, and so do failed scrapes.
