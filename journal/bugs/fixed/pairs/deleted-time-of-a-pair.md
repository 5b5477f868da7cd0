# A pair's deleted time could not be filled

**How it showed.** After a deletion, a corrected import succeeded, and clean answers had none of its samples. A standby's resend stayed hidden too.

**Found by.** Independent tests of backups and of the roster.

**Cause.** The splice remembers from when on the leader has published every scrape, and hides any other sample of that time without reading. A deletion did not tell it.

**Fix.** `Shard.Delete` shortens that run, so that the store decides. Samples that an older version hid this way appear once their time is deleted and imported again.

**Test.** `TestAnyDeletedTimeOfAPairCanBeFilled`.

**Cost.** A deletion takes a pass over the labels of hosts with several senders. A corrected counter that would fake a reset beside the samples that stayed is still withheld there, and named.
