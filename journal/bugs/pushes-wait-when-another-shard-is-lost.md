# When a shard loses its majority, pushes for the others can wait long enough to be named (open)

**How it showed.** Once, in [the fourth check of the promises](../promise-check-4.md). Two servers of six died. Pushes for shards that had kept their majority waited 17 s in a gateway, and their producers were named as absent for 2 s. In five more runs they waited 5 to 9 s.

**Cause.** It is not known.

**Fix.** None was tried. No sample was lost, and no value was wrong.

**Test.** None, as it has not come again.
