# Tests of the heap count what is not theirs

**How it showed.** `TestHistogramsFromSummariesAreInsideAQuerysBudget` found 15 MiB allocated, where 6 are allowed. `TestAHeldViewCountsItsDefinition` had been given four rounds to pass in.

**Found by.** CI, and a review of the other new tests of the heap.

**Cause.** The first guess was tests that run beside it, but the first test fails alone too, at each run under the race detector. That has a `sync.Pool` drop one in four of what is put back, and 13 MiB were a merge's scratch.
The second did run beside others when it got its rounds, and no longer does.

**Fix.** The first runs without the race detector, in `.ci/untimed`, with the same bound. The second has one round again.
`testkit.LiveHeap` now waits for cleanups, which could free an earlier test's memory between two of its calls. That had not been seen to fail.

**Cost.** None to the product.

**Test.** Those two.
