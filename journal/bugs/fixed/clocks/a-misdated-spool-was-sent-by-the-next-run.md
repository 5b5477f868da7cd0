# A spool that was dated by a wrong clock was saved if its collector was restarted

**How it showed.** A collector started during an outage with its clock five minutes off, and was restarted before the cluster was back. The first run's scrapes were saved five minutes early, among the true ones of that time.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** Only the run that learned of a wrong clock did anything about it, and it trusted the spool of [any run before](a-wrong-clock-deleted-an-earlier-runs-spool.md).

**Fix.** A run that begins without the cluster notes in `--dir` when, by its clock, the machine booted. The first run that learns the time [corrects](../../../limits/the-only-witness-is-gone.md) the scrapes of those that were over 10 s off. If the machine has rebooted since, they are dropped on any sign of a wrong clock: it jumped during that run, it was wrong in a later one, or the run began after the next boot. [Without one they are sent.](../../../limits/scrapes-before-the-first-contact.md)

**Test.** `TestTheSpoolOfAnEarlierRunThatWasWrongAndAloneIsCorrected`, `TestAnUncheckedSpoolIsDroppedAfterARebootIfAnyClockWasSeenToBeWrong` and `TestARunThatIsAloneNotesAJumpOfItsClock`.
