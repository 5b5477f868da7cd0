# A target that goes soon after its collector lost its folder is named (open)

**How it showed.** A collector starts on an empty folder, and one of its targets is removed within 6 minutes. Answers name that target for the rest of that time.

**Found by.** [A review of changed checks](../../checks/changed-checks-8.md). The simulation and the fault tests excuse it.

**Cause.** The collector's earlier run has another stream, and looks like a second collector that is cut off. Only the new run says that the target has gone.

**Fix.** None was tried. A collector could be known by its machine too.

**Test.** `TestATargetThatGoesSoonAfterItsCollectorLostItsFolderIsNotNamed` is expected to fail with an empty folder.
