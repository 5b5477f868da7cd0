# A series' first gap was judged by the pace of other series

**How it showed.** Four lost minutes after a new host's first sample were a clean 0 once it was back. A healthy slow job beside a quick one had a gap for good, and so had a series whose third sample overtook its second.

**Found by.** The outside review of 0.2.

**Cause.** With one sample a series has no interval, so the roster went by its producer's shortest, or by none, and never looked again.

**Fix.** A first gap of over 70 s is named. The second decides: if it is as long, the first is taken back, and if it is shorter, the first counts against coverage. That holds if it ends in a stale marker, too.

**Test.** `TestAnOutageAfterAFirstSampleStaysNamed`, `TestTheFirstGapOfASlowSeriesIsTakenBack`, `TestAFirstGapIsNamedThoughItsSeriesEndsJustAfterIt` and `TestAFirstGapThatLateSamplesFillIsGone`.

**Cost.** It takes format 5. A healthy pushed series slower than 70 s is named, and not withheld, until its third sample.
