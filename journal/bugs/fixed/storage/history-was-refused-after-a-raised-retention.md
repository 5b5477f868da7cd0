# History was refused after a raised retention

**How it showed.** With `--retention` and `--max-late` raised, a push of old samples got a 400. So did an import after a raised `--retention-bytes`.

**Found by.** An independent test of the fixes that came before.

**Cause.** Only an import lowered the floor, and only if no replica had dropped more than the floor hid. The limit on size mostly leaves one that has.

**Fix.** Any sample that is young enough lowers it. What only some replicas have dropped stays on the others, and those that lack it remember so, for backups and copies. Deleting it everywhere would have been simpler, but takes a last copy.

**Test.** `TestHistoryIsTakenOnceTheRetentionHasBeenRaised` in `shard`, and `TestAReplicaStillLacksWhatItAloneDroppedOnceTheFloorIsLowered` in `rawstore`.

**Cost.** It changes how a log is applied. A cluster at its limit on size takes a late push for a dropped time, and then drops that first.
