# A server that restarted with old rule files took the cluster's rules back

**How it showed.** A server was down while a file was added on the others. Its start deleted that file from the cluster, and resolved its alert.

**Found by.** The outside review of 0.2.

**Cause.** Every start applied whatever was on the disk. Also, a change was noticed only by the size and time of a file.

**Fix.** The ledger remembers digests of the last 1,024 versions of the files, and which one each server has. A start applies only a version that is new to the cluster, or one that all servers have gone back to. So does a server that was cut off when its files changed. Changes are noticed by content.

**Test.** `TestARestartTakesTheRulesBackOnlyIfAllServersHaveGoneBack` and `TestFilesThatChangeOnAServerThatIsCutOffTakeNoRulesBack` in `internal/ruler`.

**Cost.** A rollback by restarts takes effect with the last server, or with a reload. Each server reads its rule files every 2 s. The last version ignores the new fields.
