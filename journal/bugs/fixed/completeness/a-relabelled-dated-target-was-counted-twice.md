# A target that dates its samples was still counted twice when its labels changed

**How it showed.** A label was added to twelve targets that date their own samples. Their clean sum rose to 24 and stayed there. With `track_timestamps_staleness`, it was too high only for as long as their samples lagged.

**Found by.** A developer, with the script of a tester of [the fix for a target whose labels change](a-relabelled-target-was-counted-twice.md).

**Cause.** As in Prometheus, such a series got no stale marker, and so stayed in the lookback beside the new one. With tracking its marker had the time of the scrape, which is later than the new series' first sample.

**Fix.** The collector works out what each dated series is called under the new labels. If that one has a sample, the old one gets a marker at that sample's time. A target that is removed, and comes back with other labels only after its next turn, has no successor. Its dated series stay in the lookback, as in Prometheus.

**Test.** `TestATargetThatDatesItsSamplesIsNotCountedTwiceWhenItsLabelsChange`.

**Cost.** It is a marker that Prometheus would not write, and it can [hide a sample if the labels change back](labels-that-change-back-hide-a-dated-sample.md). If the timestamp has not moved, or the collector has restarted, the marker is a millisecond later, and both series count for that millisecond. If the new first scrape comes more than an interval and a half after the old last one, that time is named as a gap, as it already was with tracking.
