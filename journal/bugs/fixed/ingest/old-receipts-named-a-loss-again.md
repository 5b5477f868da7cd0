# The old receipts that a collector keeps could name a loss that was none, or mark one again

**How it showed.** In a review, and then in tests. All clocks jump ahead, and a restore undoes that. Once the jump's time has passed, a collector turns to another server, and shows it a receipt from the jump. Its whole length would be named as lost.
And a server that restarted long after all founders were emptied took an old receipt for news, which renews the warning of lost edits.

**Found by.** A reviewer of an earlier fix.

**Cause.** A collector now [keeps a receipt for each server](a-collectors-receipt-went-unheeded.md), for as long as it runs. [One from the future](../storage/receipts-named-time-that-was-not-lost.md) is harmless only if it is forgotten before its time. And a server whose shard was not open yet could not see that the loss had been named.

**Fix.** When a new receipt is older than the last, the collector drops all that are from the future. A server leaves a receipt for later until it has the shard.

**Test.** `TestAReceiptFromTheFutureIsNotKeptForAnotherServer` in `collector/uplink`, and `TestAReceiptShowsThatAllFoundersHaveLostTheirDisks` in `storage/store`.
