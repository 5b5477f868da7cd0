# After a restore, a target that was removed since the backup pages if no collector repeats that (open)

**How it showed.** A collector's last targets were removed after a backup, and the collector was stopped. After the restore, they were taken for dead hosts.

**Found by.** A developer, while fixing [the common case](a-restore-paged-for-removed-targets.md).

**Cause.** The removal is lost with the rest of that time. Only a collector that still runs on its folder, and still has some target, repeats it, and only for a host that it has let go altogether. A Prometheus that pushes never does.

**Fix.** None is possible where the sender is gone or is not ours: a host that was removed and one that died leave the same log. Excusing all that have not been heard since the restore would keep a host that died in the same disaster from paging. A collector could repeat the removal of one of a host's several targets, but would have to keep the series of each, and that was not tried. Its `up` is given up after five minutes.

**Test.** `TestATargetThatWentWithItsCollectorBeforeARestorePagesNobody`, which is expected to fail.
