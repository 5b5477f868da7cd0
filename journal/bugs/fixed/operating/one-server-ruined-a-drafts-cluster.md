# One server of this build made the log of an unreleased build useless to both

**How it showed.** A server joined a cluster of `9db10ea0`. From then on neither build could read any shard, and going back did not help.

**Found by.** A tester of [the fix that caused it](unreleased-builds-could-diverge.md).

**Cause.** Both builds said that they had format 5, so the new server wrote to the log before it had read it. Each build stops at the other's records.

**Fix.** A server says that its format is final, to its peers and in its folder. It does not start on a folder or beside a peer that has format 5 without saying so, and so never writes to such a log.
The other way round, a draft's record that lies behind one of ours is skipped, since its own build never gets as far as applying it.

**Test.** None now. The code went when [format 6](../../../decisions/operating/format-6.md) ended clusters of mixed versions.

**Cost.** `server.json` and the status have a new field. A server that tries to join such a cluster is admitted before it gives way, and must be removed.
