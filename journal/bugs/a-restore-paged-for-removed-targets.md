# After a restore, every target that had been removed since the backup paged as a dead host

**How it showed.** Two of a collector's four targets were removed after a backup. A minute after that was restored, `up == 0` paged for both, and a sum was refused as incomplete.

**Found by.** A tester of the operator's tools.

**Cause.** Their stale markers and their sign-offs had been acknowledged, and were lost. The restored shard knew them as live producers that had fallen silent.

**Fix.** A collector remembers the producers that it has signed off. Epochs count on from the time of a restore, so the next one that it is given tells it of that, and 10 s later it repeats those sign-offs. A shard that still has series of that collector, and has heard nothing of them since the restore, writes their markers at the time of the restore. The lost time stays a gap. Nothing is inferred from silence, so a host that died in that time pages as before. [What nobody repeats](a-restore-loses-a-removal.md) is still open.

**Test.** `TestATargetWhoseRemovalARestoreHasLostPagesNobody` in `internal/collector/scraper`. `TestARepeatedSignOffEndsNoTargetThatIsStillScraped` and `TestAHostThatDiedInTheTimeThatARestoreHasLostPages` guard the other side.

**Cost.** It changes what a shard makes of a sign-off in format 5. The spool has a new file, `signed-off`, with up to 50,000 producers of the last week, which older versions ignore. After a restore or a recovery, each is one small batch. A target that moved in the lost time, to a collector that is over 10 s slower to get through than the old one, is ended until that one's next scrape, like a host that first came after the backup.
