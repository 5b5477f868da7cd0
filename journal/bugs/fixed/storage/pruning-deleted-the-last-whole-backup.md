# Pruning deleted the last backup that had lost samples

**How it showed.** A bit flipped on a single server. Two backups later, with `--keep 2`, no backup had the lost span. A backup without a lost file of an archive was even called whole.

**Found by.** An independent test of the fixes that came before.

**Cause.** Pruning counted backups, whatever they held. Nothing compared a backup's files of archives with its ledger.

**Fix.** A backup stays while it has lost less of some stream than every newer one. The command counts missing files of archives, and says so. To fail such a backup would leave newer samples without one.

**Test.** `TestTheLastBackupFromBeforeALossStays` in `backup`, and `TestABackupCountsTheFilesThatItLacks` in `ruler`.

**Cost.** One more backup stays for each loss. The archives are read back after each backup. It went by counts, which [was not enough](pruning-goes-by-counts.md).
