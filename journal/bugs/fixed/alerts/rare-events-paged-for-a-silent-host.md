# A rule on rare events paged for a host that was cut off

**How it showed.** A host finished a job every ten minutes, and was cut off just before the next. `sum(increase(jobs_total[11m])) < 0.5` paged.

**Found by.** Independent tests on real processes. It had been filed as [a limit](../../../limits/rules-misread-a-gap.md).

**Cause.** A counter with under two rises in ten minutes shows no pace, so it was carried on standing still. Its last event left the window in both readings.

**Fix.** Before such an alert begins to fire, one more reading has those counters' windows as they last were. If the rule is false then, the alert is unknown. A silent host that had no event in its window holds nothing back.

To make up an event in *carried on* was not built, since no alert on errors could then resolve while any host was missing.

**Cost.** One more reading at the step at which an alert would fire, if hosts are missing and its rule takes a counter's rise over more than five minutes. A true page of this kind waits until the host is back or presumed down, and `VouchRulesUnknown` says so.

**What is left.** Rules that also read `up` or a recorded name do not get that reading.

**Test.** `TestARuleOnRareEventsDoesNotPageForAHostThatIsCutOff` and `TestARuleOnRareEventsPagesUnlessTheHostThatHadThemIsSilent` in `internal/ruler`.
