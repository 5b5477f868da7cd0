# The packages and the advice for 0.1 did not do what the documents said

**How it showed.** `vouch up --hosts` failed with a released binary. The Helm chart loaded no first rules until a pod was deleted, and never removed the last. The upgrade from 0.1 lost what was acknowledged after its backup, and an old folder got advice that could not be followed.

**Found by.** The outside review of 0.2.

**Cause.** The release lacked `vouch-host`. The chart gave `--rules` only when there were rules. The changelog did not say to stop the senders first.

**Fix.** The archive and the Debian package have both binaries. The chart always gives the flag, and a file without rules. The changelog and the error give the right steps.

**Test.** `TestAFolderOfTheFirstReleaseIsRefusedWithAdviceThatLosesNothing` in `internal/server`. None runs the packaging. The release was built by hand, and the chart was rendered with Helm.
