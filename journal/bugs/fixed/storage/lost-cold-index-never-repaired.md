# A lost cold index never came back from the replica that had sent it

**How it showed.** A replica that had its files from a peer lost a cold index. It failed at every checkpoint and installed the peer's again, without ever getting that file. A server that is alone failed likewise, and so never trimmed its log.

**Found by.** The outside review of 0.2.

**Cause.** It told the peer that it had every file of its manifest, so the damaged one was left out of the snapshot.

**Fix.** It leaves out the files that are missing or short, and the cold indexes that fail their checksum. A server that is alone goes on taking checkpoints, and refuses what needs that index.

**Test.** `TestAPeersSnapshotReplacesALostColdIndexOfTheSameName` and `TestALostColdIndexStopsNoCheckpointOfTheOnlyReplica` in `storage/rawstore`.
