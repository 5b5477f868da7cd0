# Failures beyond the 64th were forgotten

**How it showed.** The 65th target of a producer failed into a clean sum, and so did the first 25 of 89 failed scrapes in one backlog.

**Found by.** The outside review of 0.2.

**Cause.** A marker waited for only 64 targets, and a batch dropped old failures before its own markers had been read.

**Fix.** A marker waits for any target. Failures are dropped only after their batch, and the span of the dropped ones is kept. No marker in that span is taken for an ending.

**Test.** `TestManyFailingTargetsAreAllNamed` and `TestEveryFailureOfAFlappingBacklogIsNamed`.

**Cost.** It takes format 5.
