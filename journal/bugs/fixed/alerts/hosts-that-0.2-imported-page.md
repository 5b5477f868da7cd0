# Hosts that version 0.2 imported paged as dead

**How it showed.** Hosts that only an import had sent paged after a backup of 0.2 was restored. That version pages for them too.

**Found by.** A run with the binary of `e4d012a`. It was [listed as a limit](../../../checks/closed-since-0.3.md), until a review found that nothing shows that no fix is possible.

**Cause.** Version 0.2 stored an import like a late push.

**Fix.** The conversion of its checkpoints takes a pushed producer for imported if it was never live, and its newest sample came later than any delay that is learned.

**Test.** The tests of old fixtures in `tools/upgrades`, such as `TestABackupOfEachKindOfSenderRestoresWithEverySample`, want no `vouch_producer_absent` for the imported host.

**Cost.** A pusher that died before its first backlog had caught up left the same checkpoint, and stops paging at the upgrade. A host whose import reached into its last 330 s, or that 0.2 had not yet checkpointed when it was killed, still pages until it is retired.
