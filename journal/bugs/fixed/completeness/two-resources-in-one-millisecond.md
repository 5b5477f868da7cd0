# Two OTLP processes that sometimes exported in the same millisecond had a clean answer

**How it showed.** `TestDifferentSourcesAreNeverOneCleanSeries` failed once. Two processes of one resource name had gauges of 1 and 20, and their sum was a clean 1 between answers that named the conflict.

**Found by.** The full test run.

**Cause.** Two points of one time name a conflict for an interval and a half. If the next turn's times differed, the series had changed hands only once, and it takes two. So half an interval was named by neither rule.

**Fix.** Two resources' points of one time name one more interval.

**Test.** `TestTwoResourcesAreAConflictThoughTheirTimesSometimesMeet`, of whose 40 seeds 5 failed before. A first test with a fixed pattern of times showed nothing.
