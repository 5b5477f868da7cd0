# A short hole among the first samples of a pushed series to arrive was clean, though older ones then showed its interval

**How it showed.** Random histories with losses were delivered in random orders. If four samples in a row came first, each hole was named as it is in order. Without that, 133 of 4,000 had a hole of at most 90 s that was clean, beside one of the first three samples to arrive.

**Found by.** The simulation, or another of the project's random tests.

**Cause.** Those gaps are judged before the series has an interval, as a new series' first gap is, and nothing looks at them again.

**Fix.** Four were tried. Taking the interval from the late samples, and judging the series' two remembered gaps by it, left 115 and named 13 more healthy histories. Keeping a long first gap aside until a late sample comes left 109.
With more kinds of history there were 190. Judging a new series' late samples by its producer's interval left 168, and judging its first gaps so too left 134, though that would name every slower job beside a quick one.
The rest are gaps that end in a marker, or lie between late samples. To judge them all again, every gap of every new series would have to be kept, and in a producer that churns those would crowd out [the times that it keeps](a-hole-behind-late-samples-after-an-ending.md) for late samples. Prometheus sends each series in order, and never meets this.
Two more were tried on 4,000 histories of small targets, of which 100 had such a hole. Judging every first gap by the second, as a scraped series' is, left 73, but named a healthy job that only began with a longer wait.
Taking a second for the interval of late samples, until the series is regular, left 74. But that has the time between any two of them missing, and nothing takes it back.
What closed it was to keep nothing, and [replay a young series from its stored samples](../../../decisions/pairs/lanes.md#order-of-arrival) after a late one.

**Test.** `TestAHoleAmongTheFirstSamplesToArriveIsNamed`.
