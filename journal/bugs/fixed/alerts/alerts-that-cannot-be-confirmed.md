# A few missing hosts sway an alert that cannot be confirmed in time

**How it showed.** One host of six was cut off while the exact path was busy, and a rule on a drop of 5% paged. It had `@ end()` in it, so that summaries could not answer it.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** [Confirming](one-hosts-gap-sways-a-minimum.md) such a rule reads all its raw samples again, which takes about 6 s for a million series. That also goes for a rule that uses `up` while targets are silent, or an archive. If that is refused or takes 10 s, or a rule that takes over a quarter of a second has waited 30 s for a worker, the step is decided on the samples that there are. So is that of any rule if the missing hosts' own samples are refused, take 10 s or are over 2 million. In a queue of over 30 s, half a second is enough to end confirming for a minute.

**Earlier attempts.** In part: [rules that summaries answer now need only the missing hosts' samples](confirming-read-the-whole-fleet.md). A rule that has waited is now confirmed all the same, within half a second, if its own reading of raw samples has just taken under half of that. For the rest, a drop that the missing hosts explain and a true one give the same result, and only the samples that cannot be read tell them apart. The number of hosts that are missing does not, since one host may have half the traffic. Leaving such a step unknown is worse: a large fleet always lacks a host, and an incident is when the exact path is busy, so just then these rules could not page.

**Fix.** [Two readings](../../../decisions/alerts/two-readings.md), neither of which is ever skipped for time. A step that cannot have its second reading waits, as one that cannot have its first always did. Missing series are patched one at a time, so the limit of 2 million samples is gone.

**Test.** `TestOneMissingHostRaisesNoAlertThoughRawSamplesAreSlow` in `internal/ruler`.
