# Once the last founder was drained, an old and smaller `--retention-bytes` came back

**How it showed.** The limit had been raised on the founders, and the servers that had joined went by that without a restart. Within a minute of the last drain, they deleted history.

**Found by.** A tester of that fix.

**Cause.** [With no founder](draining-the-last-founder-shortened-the-retention.md), a server went by the flag that it had inherited at its last start.

**Fix.** Such a server saves the limit that it goes by while there are founders, and tells it to the others. With no founder, it goes by the largest that any server tells, and by none until it has heard from all.

**Test.** `TestTheFoundersLastLimitOnSizeOutlivesThem` in `internal/storage/store`.

**Cost.** One more small file in the store's folder, which version 0.2 ignores. In a cluster without founders, a server that starts while another is away has no limit on size until that is back or removed.
