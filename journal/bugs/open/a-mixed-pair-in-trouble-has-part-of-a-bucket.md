# While a pair's Prometheus 2 lacks some hosts, one spelling selects part of a bucket (open)

**How it showed.** The other replica is a Prometheus 3, and supplies those hosts as `le="1.0"`. So `sum(h_bucket{le="1"})` leaves them out, and is clean. A pattern for both spellings is right.

**Found by.** The author of [the fix for a healthy pair](../fixed/pairs/a-pair-of-2-and-3-had-part-of-a-bucket.md), whose bug an independent test of clients had found.

**Cause.** A series is not named while answers have it under another spelling.

**Fix.** None has been built. It needs an absence that concerns only the selectors which match one spelling and not the other.
The ledger of clean time, the status of hosts and the scopes' filters all take an absence to concern every reader of its series.

**Test.** `TestAHostThatOnlyAPrometheus3ScrapesIsNotLeftOutOfABucketInSilence` in `internal/query` is expected to fail.
