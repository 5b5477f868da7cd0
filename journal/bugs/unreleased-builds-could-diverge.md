# A replica of an unreleased build could make something else of the same log

**How it showed.** By reading. What a shard makes of its log changed several times within format 5, before any release. Such a build's checkpoints were refused, but beside this one it would still have applied the same entries by its own rules.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** The version of a shard's record had stayed at 3 throughout.

**Fix.** It is now 4. A replica of an earlier build in format 5 stops at the first such record, and one of this build stops at a record of version 3, [unless one of version 4 came before](one-server-ruined-a-drafts-cluster.md). Version 0.2 writes neither.

**Test.** `TestADraftsRecordStopsAReplicaUnlessItsOwnBuildHasStoppedBeforeIt` in `internal/storage/store`.

**Cost.** A cluster that has run an unreleased build in format 5 cannot be upgraded.
