# The receipt for a held verdict could show a loss that never was

**How it showed.** No sample was lost, but every shard named 34 s as lost for good. Rules held their state through that time, so four alerts missed a resolve and a new page.

**Found by.** The recorder of the fault suite, with seed 9432.

**Cause.** A batch that was told `Held` gets its verdict without a second record. Its receipt still claimed a record during the second request. If the shard had lost its majority by then, the log had none in that time.

**Fix.** Such a receipt begins at the first request. To give none would hide a real rollback from a collector whose last batches were all held.

**Test.** `TestAHeldBatchIsAcknowledgedWithoutASecondTripThroughTheLog`.

**Cost.** One reading of the clock for each request.
