# Answers may not wait for a replica whose `up` is far ahead of its series (open)

**How it showed.** A collector and a replica scrape one target every 10 s. The replica's `up` comes 25 s before its other series, and the collector removes the target.
For about 10 s, clean answers have the collector's last values, up to 18 s old. The replica's scrape of 90 s is then added, below a watermark that had been clean.

**Found by.** A developer, in the worlds.

**Cause.** Not traced.

**Fix.** None was tried.

**Test.** `TestAnswersWaitForAReplicaWhoseUpIsFarAheadOfItsSeries`, which is expected to fail.
