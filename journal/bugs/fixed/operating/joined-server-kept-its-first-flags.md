# A server that had joined kept the flags of that day for ever

**How it showed.** It was found by reading. After a rolling restart with another `--alertmanager`, a server that had joined still notified the old one.

**Found by.** The outside review of 0.2.

**Cause.** Its ticket held the flags, and was never renewed.

**Fix.** At each start it asks the founders for their flags. It keeps the old ones if none answers, or if it could not start with the new, and logs the latter.

**Test.** `TestServersThatJoinFollowAFounderToItsNewAddressAndFlags`.

**Cost.** Such a server starts up to a second later while a founder is silent. Servers have a new route, `GET /internal/v1/join`.
