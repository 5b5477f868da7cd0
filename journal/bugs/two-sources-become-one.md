# Two sources can become one series (open)

**How it showed.** An import merges the blocks of two Thanos sites. OTLP resources with equal values merge.

**Found by.** Independent tests on real processes.

**Cause,** as read from the code. Nothing reads `thanos.labels`, and only different values are a conflict.

**Fix.** None yet.

**Test.** None yet.
