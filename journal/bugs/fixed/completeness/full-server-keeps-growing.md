# A server that stayed full under churn grew past `--memory`

**How it showed.** Two hundred hosts kept sending new series to a server that refused them all. It grew by half in two minutes.

**Found by.** The outside review of 0.2.

**Cause.** Each version of a producer's catalog described its refused series anew, in up to 32 pieces of some kilobytes, and every version is kept for 15 minutes.

**Fix.** A catalog shares the descriptions that have not changed with the one before. While memory is short, refusals that overlap in time are merged into one absence when they are closed, which names more and never less.

**Test.** `TestAFullShardUnderChurnStopsGrowing` in `internal/query`.
