# The upgrade copied the replica that had dropped most over the others

**How it showed.** One server had a lower `--retention-bytes`. The servers had 0, 1,920 and 1,920 old samples before the upgrade, and 360 each after it.

**Found by.** An independent test of backups and upgrades.

**Cause.** The converter was chosen by its checkpoint alone, and the others copied whichever replica was open.

**Fix.** One chooser in `store/inventory` ranks replicas by what they have dropped beyond the shard's floor, for conversions, refills and backups. A replica that comes late, and keeps more than the converted ones, converts the shard again.

**Not chosen.** Ranking by the horizon. That also moves with age, so a closed replica would always seem to keep more than an open one.

**Test.** `TestAConversionLeavesAllThatAnyReplicaHad` in `storage/store`.

**Cost.** Such a late server costs a second conversion, and a second copy. One that comes after the log has been trimmed past it is refilled from its peers, as after any long absence.
