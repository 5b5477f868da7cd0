# A push that is sent again after a deletion brings its samples back (a limit)

**How it showed.** By reading. Sending a request again is meant to change nothing, and a deleted time is meant to be open to new samples.

**Found by.** The outside review of 0.2.

**Cause.** A push has no number. A collector's batch has, and its replay stays deleted.

**Fix.** None is possible. In one history a sender repeats a request whose acknowledgement it never got. In another, an operator has deleted too much, and pushes the same samples on purpose. The shard gets the same bytes in both.
Acknowledging and dropping them loses the operator's samples in silence. Refusing them does too, as senders drop what gets a 4xx, and nothing could then repair a deletion. Taking them loses nothing, and they can be deleted again.

**Test.** `TestADeletionOutlastsAReplayedBatchAndNotARepeatedPush` in `internal/query`.
