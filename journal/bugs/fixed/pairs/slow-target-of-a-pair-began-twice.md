# A pair's slow target began twice

**How it showed.** A healthy pair's first scrape of a target counted twice, if the same job and `instance` had a quicker target.

**Found by.** An independent test of the roster.

**Cause.** A series with no interval yet took its group's shortest, so there seemed to be room for both replicas' samples.

**Fix.** A target that begins beside another goes by its own `up`, and the second sample waits until that has an interval.

**Test.** `TestASlowTargetOfAPairBeginsOnceBesideAQuickOne`.

**Cost.** A new series' wait looks up its target.
