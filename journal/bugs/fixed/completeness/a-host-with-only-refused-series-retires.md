# A host that has only refused series left counts as retired, so windows over its earlier losses are clean

**How it showed.** In untidy fleet 73000036, a host was over its limit. Some series of its first job were refused, and all of its second. The first job's target was then removed.
At a step 2 s later, `count_over_time(level[45s])` lacked the first job's refused series. The host was named as `limited`, but only for the second job.

**Found by.** The simulation, in a developer's sweep of seeds.

**Cause.** A producer retires once all its saved series have ended, and what it lacked before is then not named at later steps, whatever their windows. Refused series that have not ended stay named, but do not keep it from retiring.
So the removed target is treated as it would be on a host with no other job.

**Fix.** The roster dates the retirement a minute after the newest refused sample of a series that has not ended, and moves it on with each.
Before that we tried having readers date a retirement from the end of the producer's last refusal. The fleet then passed, but `FuzzACompletenessIsThatOfItsNaiveTwin` failed: producers that had retired were named for their old gaps and failures.
A refused series is missing for 5 minutes after its last sample, and a reader cannot tell whether its producer has really gone meanwhile. That would break the promise that a retired producer is no longer named, so it was not kept.

**Test.** `TestAHostWhoseOtherJobIsRefusedHasNotRetired` in `tools/sim`.
