# A healthy host stayed failing if its collector had lost its folder during a failure

**How it showed.** A target with `honor_labels`, or one that dated its samples, failed. Its collector came back without its `--dir`, and the target recovered without one of its series. The host was named as failing with no end, even beyond `--retire-after`.

**Found by.** A tester of recent fixes.

**Cause.** The series still belonged to the stream of the lost folder. Only that stream's own batches could say that its failure was over.

**Fix.** The word of a silent collector ends once another has reached the target. The series' own `up` shows that, if it has one. Otherwise it takes a series that began to fail with it and has come back, while no collector of the producer has [a target that it has not reached](a-lost-folder-ended-a-failing-target.md). Failing all that, it ends after `--retire-after`.

**Test.** `TestAFailureEndsThoughTheCollectorThatToldOfItHasLostItsFolder`. `TestAFailureOfALostFolderIsNotEndedByAnotherTargetsRecovery` shows that it does not end too soon.

**Cost.** It is part of format 5. It still takes `--retire-after` if none of the target's series comes back, or if they have no `up`, are dated by their target, and the lost collector had told their producer of several failures.
