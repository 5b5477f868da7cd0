# A rollback of all volumes stayed unnamed if the servers restarted before a collector called

**How it showed.** A collector was down while all three volumes went back to a snapshot. The servers were restarted once more, and then the collector came back on its folder. What had been acknowledged after the snapshot was a clean zero.

**Found by.** A tester of the core.

**Cause.** A receipt shows a loss if it lies in a time of which the log has no record. A replica kept those times in memory alone, and took every receipt from before its checkpoint for sound.

**Fix.** The last 16 of them are in the checkpoint.

**Test.** `TestAReceiptShowsARollbackThoughTheStoreHasRestartedSince` in `internal/storage/store`.

**Cost.** A checkpoint of format 5 ends with up to 200 more bytes. A collector that stays away through 16 more outages of the whole cluster is [no witness](../../../limits/a-rollback-that-nobody-remembers.md).
