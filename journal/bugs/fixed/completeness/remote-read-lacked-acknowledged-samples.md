# Remote read and look-ups lacked samples that had just been acknowledged

**How it showed.** On four servers, a fifth of the remote reads straight after an ack lacked the sample. In the first seconds of a partition, so did `series` and label values.

**Found by.** The outside review of 0.2.

**Cause.** A lease covers only what is at or before the watermark, and these replies have no watermark.

**Fix.** They wait for a tick that was sent after they began, and ask for one at once.

**Test.** `TestAReadWithoutAWatermarkAsksForTheTimelySamplesToo` in `query`, and `TestAReadWithoutAWatermarkHasTheTimelySamplesToo` in `storage/store`.

**Cost.** Each takes a round trip through the log, and up to 25 ms more if they come in quick succession. A server that is cut off refuses them at once, and not only when its lease ends.
