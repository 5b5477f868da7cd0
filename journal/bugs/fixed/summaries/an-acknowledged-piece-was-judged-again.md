# An acknowledged piece of a scrape was lost after a long stop or a restore

**How it showed.** A cluster that came back after more than `--max-late` had 1,200 of 1,300 acknowledged samples.

**Found by.** Independent tests of lanes and of an aged cluster.

**Cause.** Gathered pieces are acknowledged at once. When they were admitted, they went through the limits again, by the new clock.

**Fix.** A piece is held to the limits and the drops before it is gathered, and to none afterwards. The same goes for the samples that older formats held. A leap of the clock admits them first, so that their senders do not seem late.

**Test.** `FuzzWhatIsAcknowledgedIsReadable` in `internal/storage/shard`.

**Cost.** It changes how a log is applied.
