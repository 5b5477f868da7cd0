# A reboot beside one bad disk named healthy hosts, and left rules undecided

**How it showed.** In 3 of 9 recorded runs in which nothing was lost. Series that began just then were named as gaps for good, groups were withheld, and rules missed steps.

**Found by.** An independent check of the promises.

**Cause.** The log [marks such a moment](../replication/rolled-back-volume-and-emptied-witness.md), since the rebooted volume might have been rolled back. A shard took that for a recovery, after which every series is taken to lack samples.

**Fix.** The time is only *doubted*. Answers that read it have the warning, and so are not clean, but nobody is named for it, nothing is withheld, and rules are decided. If samples are gone, a series that the shard knows shows its hole as ever, and [a collector's receipt](../storage/disks-that-fail-together-said-nothing.md) makes the time lost, for rules too.

**Test.** `TestTimeThatIsOnlyDoubtedGivesAWarningAndNoMore` and `TestADoubtNamesOnlyTrueHolesAndGivesNoEpochTwice` in `query`, and `TestTheTimeOfAnEmptyEntryOfTheLogIsDoubtedThoughTheStoreRestarts` in `storage/store`.

**Cost.** After a true rollback, a rule may be decided without series that began in the lost time, until a receipt has been shown. The checkpoints and mirrors' feeds of format 5 have a second list of spans.
