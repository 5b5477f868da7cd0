# `count_values` judged the coverage of all its values as one

**How it showed.** Two hosts of 32 went dark, and were the only ones with their value. Its count was shown, in an answer that named them.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** Coverage looked at no value, and these groups go by their values.

**Fix.** While members of a `count_values` are missing, they alone are evaluated at the same cut, which says what each adds to which count. A count that has too little of anybody else is withheld, from either source and for rules.
The complete hosts of a value are reckoned from its count, as if each had as many series there as the missing ones.
At first that read raw samples also for `source=summary`, and in the rules' pool for summaries. Now such a request is refused, unless the plan has the members themselves, and a rule goes to the exact pool.

**Test.** `TestEachValueThatIsCountedHasItsOwnCoverage` and `TestCountingValuesFromSummariesAloneReadsNoRawSamples` in `internal/query/coverage`, and `TestADarkGroupIsWithheldIfItGoesByItsValue` in `internal/query`.

**Cost.** While hosts are missing, such a query reads their raw samples, and its summaries a second time. Its values, and so its certificate's source, are still those of summaries. With `source=summary` it needs `min_coverage=0`. It reads the whole fleet's raw samples if over 1,000 are missing, or if its members mix hosts.
