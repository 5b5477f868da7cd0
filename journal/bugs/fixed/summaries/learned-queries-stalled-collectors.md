# Learned queries held back the samples of collectors, and filled their memory

**How it showed.** 320 learned views of 0.15 s each made a healthy host absent. One `label_join` took a collector from 53 MiB to 491.

**Found by.** The outside review of 0.2.

**Cause.** A collector evaluated all its views before a batch could leave, each with a server's limits, and with no total.

**Fix.** It begins no view after half a second, and gives each at most that long and 16 MiB. Partials are optional, so the shard computes the rest.

**Test.** `TestACollectorBeginsNoViewOnceItsTimeIsUp` and `TestACollectorLeavesAViewThatNeedsMuchMemoryToTheShard`.

**Cost.** The servers compute more of the summaries of very large hosts.
