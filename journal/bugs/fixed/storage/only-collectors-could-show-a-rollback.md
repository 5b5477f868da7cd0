# Only collectors could show a rollback, though the bucket or a backup knew of it

**How it showed.** All volumes were rolled back, and the gateways were replaced. Answers about the lost time were clean. The next backup of a series could then push out the last one that had those samples.

**Found by.** A review of the limits.

**Cause.** [Receipts](disks-that-fail-together-said-nothing.md) lived only in collectors.

**Fix.** The time of a log's latest record is a receipt too: a log that has kept that record has no silence around it.

- With `--object-store`, each server writes those of its shards to the bucket every 5 s, and judges all servers' at its start. It writes none before it has read, and carries along those that it has yet to judge. So a bucket that hangs only delays the naming, even across restarts.
- `vouch backup --keep` shows each shard how far the last backup of that history had come. The shard waits up to 10 s for the loss to be named, so the new backup has it, and the earlier one stays as the last copy.

The bucket's receipts lie under the cluster's name and the time of its founding. So a restore and a new cluster meet none.

**What was rejected.** The positions in the bucket's lists are an hour old, and a rolled-back log soon passes them again. A receipt in the manifest would fail its checksum in older releases.
Lasting folders for the chart's gateways would take a volume for each.

**Cost.** One small write for each server every 5 s, which is 17,000 versions a day in a versioned bucket. It begins with format 9. [What is left](../../../limits/a-rollback-that-nobody-remembers.md) has no witness.

**Test.** `TestTheBucketShowsARollbackThatNoCollectorRemembers` and `TestTheLastBackupShowsARollbackThatNoCollectorRemembers` in `storage/store`.

**A bug of the fix.** An independent test flipped one bit of a receipt in the bucket, and all time since the last restore was named as lost. Each line now has a checksum, as `TestADamagedReceiptInTheBucketIsNoWitness` shows.
