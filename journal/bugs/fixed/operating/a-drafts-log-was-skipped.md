# A server skipped the end of an unreleased build's log if its `server.json` had been deleted

**How it showed.** A lone server of `79cd8899` was killed, and its `server.json` deleted. This build then started on the folder, and served without the samples since the last checkpoint. The other way round, `79cd8899` called a backup of this build damaged.

**Found by.** A tester of [the fix that caused it](unreleased-builds-could-diverge.md).

**Cause.** The two builds' checkpoints had one version. So the other's passed for our own, and [a draft's record that lies behind ours is skipped](one-server-ruined-a-drafts-cluster.md).

**Fix.** The checkpoint's version is 12. One of version 11 is still read, for the sake of backups, but a replica that starts from it stops at a draft's record.

**Test.** None now. The code went when [format 6](../../../decisions/operating/format-6.md) ended clusters of mixed versions.
