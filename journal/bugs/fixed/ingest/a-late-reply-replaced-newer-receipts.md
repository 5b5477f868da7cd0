# A late reply replaced a collector's newer receipts

**How it showed.** In a test, a reply that another had overtaken left its own receipt as the newest. Had the servers then been rolled back to a time between the two, the collector could not have shown the loss.

**Found by.** A reviewer, by reading.

**Cause.** The last receipt to arrive was kept. If it was over 2 s older than the one before, that was also taken for [a wrong jump of the clocks that had been undone](old-receipts-named-a-loss-again.md), and every server's later receipt was dropped.

**Fix.** An earlier receipt replaces a later one only if its request has shown the server that one.

**Test.** `TestALateReplyDoesNotReplaceANewerReceipt` in `collector/uplink`.

**Cost.** None.
