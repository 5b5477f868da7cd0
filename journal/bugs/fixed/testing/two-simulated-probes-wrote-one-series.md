# Two simulated probes wrote one series

**How it showed.** In untidy seed 11401319 a healthy probe was named as a gap.

**Found by.** The simulation, or another of the project's random tests.

**Cause.** It had replaced a twin, and then got a twin with the very same labels. Together they sent a sample every 5 s, and once one had gone, every other was missing. The cluster was right.

**Fix.** A twin always differs in its job or its cluster.

**Test.** The seed is in `TestSeedsOfAFleetThatOnceFailed`.
