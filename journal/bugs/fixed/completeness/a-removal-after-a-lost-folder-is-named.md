# A target that goes soon after its collector lost its folder was named

**How it showed.** A collector starts on an empty folder, and one of its targets is removed within 6 minutes. Answers name that target for the rest of that time.

**Found by.** [A review of changed checks](../../../checks/changed-checks-8.md). The simulation and the fault tests excuse it.

**Cause.** The collector's earlier run has another stream, and looks like a second collector that is cut off. Only the new run says that the target has gone.

**Fix.** A collector says a hash of its host's name and its folder's path when it begins. From format 9, one that begins there after another's last word is that one's next run, and its removal of a target holds for both.

**What failed.** Going by the host's name alone left clean answers wrong in three tests of `tools/worlds`, where two collectors share a host and one is cut off.

**Cost.** Five bytes of checkpoint a collector. One that comes back under another name, as a new pod does, is still taken for a second one.

**Test.** `TestATargetThatGoesSoonAfterItsCollectorLostItsFolderIsNotNamed` in `internal/query`.
