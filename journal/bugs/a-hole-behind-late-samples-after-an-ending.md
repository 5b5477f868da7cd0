# A hole behind late samples is clean, if their pushed series had ended before them (open)

**How it showed.** A pushed series ended, began again, and lost six samples. What came after the hole arrived first, and what came before it arrived late. A count over that time was 4 of 10, and clean. [The recorder](../promise-check-4.md) found this after a restore, but it takes no fault, and `e4d012a` does the same.

**Cause.** It was not traced in the code. The same samples are named in order, and also out of order if the series is new or had never ended. So late samples open no gap in the time between a stale marker and the next sample.

**Fix.** None has been tried. Such samples should get a gap from their last one to the series' next, unless a marker of their own ends them, as those before a series' first sample do.

**Test.** `TestAHoleBehindLateSamplesOfASeriesThatHadEndedIsNamed`, which is expected to fail.
