# Two tests of views failed on a busy machine

**How it showed.** In CI, a test of a view's memory and one of shedding both had their view closed for taking too long.

**Found by.** The project's own tests or fault scenarios.

**Cause.** One evaluation of a view may take about half a second of real time. Each of theirs took a fifth of that under the race detector, and the other packages' tests took the cores.

**Fix.** The test of memory runs in simulated time, where that limit is never met. The other has to measure real time, so CI runs it without the race detector, where it is some ten times from either bound. Both demand what they did.

**Test.** `TestAViewWithNewGroupsAtEveryStepIsFilledInPieces` and `TestACostlyViewIsShedBeforeItHasBeenComputedInFull`.
