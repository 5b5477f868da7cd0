# What format 8 hid of an import stays hidden after finalizing (open)

**How it showed.** An import into deleted time, or of a series that remote write had left out, was acknowledged by 0.6, or by 0.7 before `vouch upgrade finalize`. After finalizing, answers about that time were still clean and empty.

**Found by.** An independent test of upgrades.

**Cause.** [The fix](../fixed/pairs/an-import-stayed-hidden.md) decides imported samples as they arrive in format 9. Nothing goes back to those that format 8 has hidden.

**Fix.** None yet. Running the import again after finalizing shows them, and [the upgrade's steps](../../../docs/upgrading.md#from-06) say so. To do it unasked, each shard would have to read all its hidden imports back at one position of its log, moved days included.
Healing while the log is applied would reach only the last day's imports: older series are forgotten, and the import's lane goes with them. So it has to be a job that reads the hidden series and sends them as an import, and that notes when it is done. That was not built.

**Test.** `TestAnImportFromBeforeFinalizingIsShownAfterIt` is expected to fail.
