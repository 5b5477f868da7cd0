# A target that goes soon after its collector lost its folder was named

**How it showed.** A collector starts on an empty folder, and one of its targets is removed within 6 minutes. Answers name that target for the rest of that time.

**Found by.** [A review of changed checks](../../../checks/changed-checks-8.md). The simulation and the fault tests excuse it.

**Cause.** The collector's earlier run has another stream, and looks like a second collector that is cut off. Only the new run says that the target has gone.

**Fix.** A collector already says its host's name when it begins. From format 9, one that begins under that name after another's last word is that one's next run, and its removal of a target holds for both.

**Cost.** Five bytes of checkpoint a collector. A collector that is only paused, while a second begins on its host with the same targets and then removes one, is not waited for.
A collector that comes back under another name, as a new pod does, is still taken for a second one.

**Test.** `TestATargetThatGoesSoonAfterItsCollectorLostItsFolderIsNotNamed` in `internal/query`.
