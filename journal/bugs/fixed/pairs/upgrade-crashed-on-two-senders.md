# An upgrade crashed on a host with two senders

**How it showed.** Servers died of a nil pointer as they converted a shard of format 4 or 5 in which one host's series had last come from two senders. So did a restore of such a backup.

**Found by.** Independent tests of backups and of recorded histories.

**Cause.** The conversion made the host's splice with `publish.New`, which reads recent samples. A roster gets its store only after it is restored, and one that is narrowed never does.

**Fix.** `publish.Merged` makes that splice from the lanes alone. The samples only told of breaks that had ended, and a converted host's past is settled anyway.

**Test.** `TestAHostWithTwoSendersIsConverted`.

**Cost.** None.
