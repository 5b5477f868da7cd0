# A host counted as complete in every group that a join had ever put it in

**How it showed.** By attacking the fix for groups whose label comes from a join. 38 hosts moved from `v1` to `v2`, and the two that were left went dark. `sum by (version) (x * on (instance) group_left (version) build)` showed `v1`, with 38 of 40 taken for complete.
Likewise, the rollout made good an earlier outage of the first two hosts on `v2`.

**Found by.** A reviewer of an earlier fix.

**Cause.** A series was matched with all its partners in the catalogs, whether they had ended, or had yet to begin.

**Fix.** Each match has the steps at which its partners are there. A host is complete in the group only at those, and what it lacks counts there only if that is within the lookback of them.

**Test.** `TestAHostFeedsAJoinsGroupOnlyWhileItsPartnerIsThere` in `internal/query/coverage`. The naive twin has the same rule.
