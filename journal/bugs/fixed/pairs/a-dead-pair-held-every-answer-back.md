# A pair that died beside a third sender held every answer back

**How it showed.** Both replicas of a Prometheus pair were killed, while a collector went on scraping another job of the same hosts. The watermark stood still, and after a minute queries were refused as stale. `up == 0` did not page.

**Found by.** A developer, in two of 900 worlds of the family `trio`, and then on real processes.

**Cause.** A producer's seal stays before a turn that its leader has missed, until the standby has supplied it. Nothing ended that wait if the standby fell silent too. That showed only if a third sender kept the producer live.

**Fix.** The wait lasts only while the standby itself is waited for. After that the host is named.

**Test.** `TestAPairThatDiesBesideAThirdSenderHoldsNoAnswerBack`. On real processes, 32 of 65 answers were old or refused before, and none after.

**Cost.** None.
