# An import after a raised retention was acknowledged and thrown away

**How it showed.** `vouch import` reported 480 samples, and answers had none. A replay of what the retention had dropped was also taken as new.

**Found by.** An independent test of backups.

**Cause.** The floor only rose, and hid later writes too. Admission did not know of it.

**Fix.** A sample below the floor is refused. An import within the retention first lowers the floor, and deletes what that had hidden, since replicas drop their files at different times.

**Test.** `FuzzWhatIsAcknowledgedIsReadable` in `internal/storage/shard`, and `TestASampleThatTheRetentionWouldHideIsRefused`.

**Cost.** It changes how a log is applied. The horizon is not lowered, so answers about that time still warn. The fix caused [a loss in repairs](a-repair-deleted-history-below-the-horizon.md) and [needless refusals](history-was-refused-after-a-raised-retention.md).
