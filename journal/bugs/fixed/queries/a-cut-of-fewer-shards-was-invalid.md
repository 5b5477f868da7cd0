# A cut from before a move to more shards was called invalid

**How it showed.** After a move by a final backup, an old cut got a 400 that said to copy it whole. A client that asks again on `cut_expired` gave up.

**Found by.** An outside recorder.

**Cause.** The number of shards was checked with the token's form, before its history.

**Fix.** A token with a good checksum and another number of shards is another cluster's, and is refused as `cut_expired`. It costs nothing.

**Test.** `TestACutOfAClusterWithOtherShardsHasExpired` in `internal/query`.
