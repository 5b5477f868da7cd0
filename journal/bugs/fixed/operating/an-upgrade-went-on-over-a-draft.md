# An upgrade that went on after an unreleased build had written to the log left it useless to both

**How it showed.** Two servers of 0.2 were given this build, and the third `9db10ea0`, which wrote to the log. The third was then emptied and given this build too. Neither build could read any shard after that.

**Found by.** A tester of [the fix for such builds](one-server-ruined-a-drafts-cluster.md).

**Cause.** Servers whose replicas had stopped at the draft's record still raised the format, and then appended their own.

**Fix.** Such a server holds the format, as with `--hold-format`.

**Test.** None now. The code went when [format 6](../../../decisions/operating/format-6.md) ended clusters of mixed versions.

**Cost.** Only the draft's build can go on with such a cluster.
