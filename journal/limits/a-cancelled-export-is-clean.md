# An export that a shutdown cancels is missing from clean answers (a limit)

**How it showed.** A clean answer lacked an export of a pod that was stopping.

**Found by.** [A test of a healthy fleet](../bugs/fixed/completeness/healthy-pods-lost-an-export.md).

**Cause.** The SDK's last export comes a moment after the one that it has cancelled, and passes for that.

**Fix.** None. A last export that is merely late sends the same, so naming it would name healthy pods. Nothing comes after either, so waiting would show no more.

**Tried.** Naming the turn of a regular export that is over 20 ms late. It names both twins, so any pod whose timer is held up would warn.

**Test.** `TestAnExportThatAShutdownCancelsIsCleanLikeALateTimer`, which has the twins, and pins the limit.

**Why it is a limit.** A review of every open loss and wrong answer found that this breaks no promise, or cannot be helped. It was never sent, and totals are right. Its twin holds with a timer that is 400 ms late.
