# A replica of an unreleased build could make something else of the same log

**How it showed.** By reading. What a shard makes of its log changed several times within format 5, before any release. Such a build's checkpoints were refused, but beside this one it would still have applied the same entries by its own rules.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** The version of a shard's record had stayed at 3 throughout.

**Fix.** It was raised to 4, and to 5 for the fixes after `79cd8899`. A replica of an earlier build in format 5 stops at the first such record, and one of this build stops at a record of version 3 or 4, [unless one of its own came before](one-server-ruined-a-drafts-cluster.md). Version 0.2 writes neither.

**Test.** None now. The code went when [format 6](../../../decisions/operating/format-6.md) ended clusters of mixed versions.

**Cost.** A cluster that has run an unreleased build in format 5 cannot be upgraded. One of `79cd8899` can be backed up and restored.
