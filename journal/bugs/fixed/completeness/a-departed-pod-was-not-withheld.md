# The gaps of a pod that had left with its day were no longer withheld

**How it showed.** A pod's name had been used in two clusters. Once its days had moved, a graph over both lives showed 15 points that were withheld before.

**Found by.** An independent test of the bucket.

**Cause.** Recalling forgotten series gives each absence a copy that lists them, and the catalog kept only the original. A producer of several members divides the absences of its catalog, so no member lacked anything.

**Fix.** The catalog gets the copies too.

**Test.** `TestADepartedPodOfTwoClustersIsWithheldAsBefore` in `query`.

**Cost.** None.
