# A target that discovery dropped while its collector was down paged as dead

**How it showed.** A target was taken out of a job's file, or a pod was deleted, while the collector was stopped. It stayed absent for a day.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** The library gives the same empty list for a source that has no targets as for one that cannot be reached, so the collector ended only the targets of static jobs.

**Fix.** It also ends them once discovery has surely answered: none has had an error since the start, and the job's files exist, or its one source on the network has found some target. Otherwise the target stays named, since ending it could hide hosts that are no longer scraped. What counts as an answer [has changed since](../completeness/one-slow-service-ended-its-targets.md).

**Test.** `TestATargetThatDiscoveryDroppedWhileItsCollectorWasDownEnds`, `TestAFileThatDiscoveryCannotReadIsAFailure`.
