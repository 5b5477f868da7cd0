# Replicas diverged after one had dropped an old file

**How it showed.** A sender repeated samples of three hours ago, which one replica had dropped for `--retention-bytes`. Later that replica lacked 10 of 44 current, acknowledged samples.

**Found by.** The outside review of 0.2.

**Cause.** The sample was new on one replica and a replay on the others, and only a new one changed the roster. The replicas then forgot series at different times, and one no longer knew a series list that the others did.

**Fix.** The roster takes every doubtful sample that any replica may have dropped as new, whatever the raw store finds. That is any over 90 minutes old, or over three quarters of a shorter retention. A pair's sample is judged by the saved ones around it, so for it the age of the oldest of those counts. Only the write is left out for a replay. Putting the horizon in the log would have kept full disks from being freed, and a raised retention from taking an import.

**Test.** `TestTheRosterIsTheSameWhetherOrNotTheRetentionHasDroppedWhatIsRepeated` and `TestTheRosterIsTheSameWhetherOrNotTheRetentionHasDroppedASlowSeriesScrape` in `internal/storage/shard`.

**Cost.** A replay that old is a revision: its ack waits for every query node, and cached points are computed again. Whether another value for a dropped time gets a 400 still depends on the replica that answers. The rule is part of format 5.
