# One failed read at a start set a shard's store aside, and a second deleted it

**How it showed.** One read of a shard's manifest failed with `EIO`. The shard opened empty, and with its log trimmed it never answered again. When that happened twice, the files of samples were deleted.

**Found by.** The outside review of 0.2.

**Cause.** `Open` took `EIO` for damage and moved everything to `damaged/`, which it emptied first.

**Fix.** After a failed read the folder stays as it is, and the shard is opened again. If that has failed for about 13 s, a peer's checkpoint is fetched, which replaces ours only once it is whole. What is set aside gets a folder of its own each time.

**Test.** `TestAManifestThatCannotBeReadIsLeftAlone` and `TestWhatWasSetAsideOutlastsTheNextTime` in `storage/rawstore`, and `TestACheckpointThatStaysUnreadableIsReplacedByAPeers` in `storage/store`.
