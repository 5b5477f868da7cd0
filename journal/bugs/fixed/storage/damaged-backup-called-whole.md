# `vouch backup --check` passed a backup that could not be restored

**How it showed.** One bit flipped in a position in `backup.json`. The check called the backup whole, and the restore installed the shard over and over.

**Found by.** The outside review of 0.2.

**Cause.** The manifest had no checksum, and nothing compared its positions with those of the pieces.

**Fix.** It has a checksum. For older backups, the check and the restore also compare each shard's position.

**Test.** `TestNoFlippedBitChangesWhatAManifestSays` in `storage/backup`.

**Cost.** `backup.json` has a new field, which older builds ignore.
