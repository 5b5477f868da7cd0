# A failing target that was removed without markers never ended

**How it showed.** Thirty hours after a restart of Prometheus had removed it, the host was still named, and `up == 0` still fired.

**Found by.** The outside review of 0.2.

**Cause.** An open failure kept every series of its target from ending, the `up` included, and only a sample of that `up` closed it.

**Fix.** An `up` that its producer has carried on without ends like any series, and its failure with it. If it comes back as 0, its series are failing again.

**Test.** `TestAFailingTargetThatIsRemovedWithoutMarkersEnds`.

**Cost.** It takes format 5.
