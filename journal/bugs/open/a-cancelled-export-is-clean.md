# An export that a shutdown cancels is missing from clean answers (open)

**How it showed.** A clean answer lacked an export of a pod that was stopping.

**Found by.** [A test of a healthy fleet](../fixed/completeness/healthy-pods-lost-an-export.md).

**Cause.** The SDK's last export comes a moment after the one that it has cancelled, and passes for that.

**Fix.** None. A last export that is merely late sends the same, so naming it would name healthy pods. Nothing comes after either, so waiting would show no more.

**Tried.** Naming the turn of a regular export that is over 20 ms late. It names both twins, so any pod whose timer is held up would warn.

**Test.** `TestAnExportThatAShutdownCancelsIsNamed`, which has the twins, and is expected to fail.
