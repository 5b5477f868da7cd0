# A stale marker was an ending if its target's `up` began as 0 just after it

**How it showed.** A new target failed, and the request with its first `up` was lost. The zeros that followed did not make the marker a failure's, and answers were clean.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** A hole in `up` before a 0 counts as 0, but the time before its first sample was no hole.

**Fix.** It is one for 5 minutes, whichever of the two arrives first.

**Test.** `TestAMarkerIsAFailureIfItsUpBeginsAsZeroJustAfterIt`.

**Cost.** It takes format 5.
