# Damage to history that only some replicas keep was not counted as a loss

**How it showed.** By reading. One server has dropped old samples for `--retention-bytes`, and the others' copies are damaged. Answers had only the retention's warning, no alert fired, and pruning did not keep the last backup with those samples.

**Found by.** A developer.

**Cause.** A repair took for expired whatever any replica had dropped.

**Fix.** It takes for expired only what this replica drops, or what the log drops for all. The rest is lost, like any other span.

**Test.** `TestDamageToWhatOnlyOneReplicaHadRoomForIsALoss`.

**Cost.** Those servers refuse queries that need the span, and `VouchDataLost` fires, until they would have dropped it too.
