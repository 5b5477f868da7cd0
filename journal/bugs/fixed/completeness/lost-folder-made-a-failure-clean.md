# A failing target was clean five minutes after its collector had lost its folder

**How it showed.** The simulation's untidy fleets found it. A collector came back with an empty `--dir` while its target was failing, and the target's series had a job of their own, as with `honor_labels`. They ended after five minutes, and sums were a clean 0.

**Found by.** The simulation, or another of the project's random tests.

**Cause.** Where labels do not lead to an `up`, a series was kept only by a failure that began within two intervals of its last sample.

**Fix.** A scraped series is kept by any failure of its producer that began after its last sample.

**Test.** `TestASeriesOfAnotherJobFailsWithATargetThatItsCollectorNoLongerKnows`, `TestAFailureIsNamedThoughItsCollectorHasLostItsFolderAndItsSeriesHaveAnotherJob`, `TestAnUntidyFleet`.
