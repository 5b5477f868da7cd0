# A shorter interval paged for the past

**How it showed.** An hourly `load > 90` became `load > 50` every 5 s, and paged for a load of 60 that had ended a minute before.

**Found by.** Independent tests on real processes.

**Cause.** The new rule caught up from the old rule's last step.

**Fix.** It begins at the edit, or at the first step that the old rule still owed. Edits of format 6 apply as they did, since later decisions name the step that they follow.

**What is left.** Steps that were owed at the edit, as after an outage, are decided by the new expression. Skipping them would lose pages.

**Tests.** `TestAShorterIntervalAddsNoStepsBeforeItsEdit` and `TestAShorterIntervalSkipsNoStepThatWasDue`.
