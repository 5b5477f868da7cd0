# A new pusher whose history is imported before its second sample can be withheld for a moment

**How it showed.** In untidy fleet 32001829, a host that pushes every minute had sent one sample when its history was imported. A step 91 ms before its second was then withheld, with `min_coverage=1`, though it lacked nothing. No answer was wrong.

**Found by.** The simulation, in a developer's sweep of seeds.

**Cause.** A pusher that is silent after its first sample is absent, but does not count against its groups at first, since its interval is not known. The import tells the interval, but only a new sample makes a producer live.
So it is not waited for, and it counts as missing from a second before its next sample is due until that arrives.

**Fix.** None was tried. History must not make a dead host live, and this ends with the host's next sample.

**Test.** `TestAnImportBeforeASecondSampleWithholdsNothing` in `tools/sim`. It has passed since an import has [a lane of its own](../../../decisions/pairs/publishing.md), and so its own interval.
