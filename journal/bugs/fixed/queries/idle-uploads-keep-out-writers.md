# Connections that declared a body and sent none kept out every writer

**How it showed.** One host's token held a few hundred idle connections, and every other host's batches and every push to the gateway got a 429. A read token did the same to queries.

**Found by.** The outside review of 0.2.

**Cause.** Room was taken for the length that a request declared, and all holders of a role shared it. Nor did anything bound the connections of one token.

**Fix.** Servers and gateways take room as bytes arrive. Bodies that are still arriving have a quarter of the room, in which the oldest of the larger ones is cut off to make way. One host's requests have an eighth. One host has an eighth of the connections, and the read or the write tokens three quarters.

**Test.** `TestUploadsThatStallKeepOutNobody`, `TestLargeUploadsThatKeepComingDoNotCutOffASmallSlowOne` and `TestOneSenderHasOnlyAShareOfTheRoom` in `internal/sched/share`, `TestABodyThatIsOnlyDeclaredTakesNoRoom` in `internal/server/api`, `TestIdleUploadsNeitherKeepOutAPushNorPauseAbsence` in `internal/collector/receive`, and `TestNoTokenTakesAllConnections` in `internal/wire/access`.

**Cost.** A body of over 64 KiB is copied once more. A very slow upload may be cut off while others crowd in, and is then sent again.
