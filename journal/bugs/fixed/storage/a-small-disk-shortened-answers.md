# A server with a small disk answered without samples that others had

**How it showed.** Under `--retention-bytes`, one server answered with old samples that another had dropped. Both warned.

**Found by.** A review of what the documents and tests admit.

**Cause.** A server read its own replica, whatever that had dropped. One without a replica chose among the owners by their health alone.

**Fix.** Inventories already say what each replica lacks. Raw samples of other servers' shards are read from the fullest of the healthiest owners. An owner does the same for a query, a lookup or a remote read that reaches into what it has dropped and that one has.
It learns of that when it gives notice of the drop, 20 s before the files go.

**What was rejected.** Forwarding the whole request: each shard drops at its own time, so no one server need be the fullest in all.

**Cost.** Such reads cross the network, and the fullest owner gets the raw reads of all who lack the shard.

**Not covered.** [Summaries, and the time while the fuller replicas are away](../../open/replicas-differ-at-the-edges.md).

**Test.** `TestOneSmallDiskHidesNothingElsewhereAndRefusesAnImport` in `internal/storage/store`, and `TestWhatAReplicaHasDroppedIsReadFromAFullerOne` in `internal/query`.
Four real servers, one with a limit of 100 bytes, gave a sum of 8 as 0, 8, 8 and 4 without the fix, and all as 8 with it.
