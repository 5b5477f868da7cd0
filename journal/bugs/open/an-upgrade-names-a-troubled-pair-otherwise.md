# An upgrade from 0.5 names a troubled pair otherwise (open)

**How it showed.** Of 800 generated hosts that 0.5 had written, three had the same values after the upgrade, and another warning at some step. One pair had a replica 2,000 s late while the other failed under new labels: a clean step became a `gap`. Another had no `up`, and both replicas lagged and dropped requests: a named step became clean. The third came with one sender a turn: one sender had dropped a series, and the step of the last scrape before the upgrade became named.

**Found by.** [The comparison of old answers with new](../../runs/upgrade-from-0.5.md).

**Cause.** Not traced. A verdict is worked out again from the lanes, by the present rules.

**Fix.** None.

**Test.** `TestThePastOfGeneratedWorldsIsTheSameAfterAnUpgrade` lists those hosts, and holds them to their values.
