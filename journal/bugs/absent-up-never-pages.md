# A rule on the absence of `up` never fired

**How it showed.** A depot went dark. `absent_over_time(up{depot="d7"}[45s])` was 1 as a query, and stayed inactive as a rule.

**Cause.** A rule saw zeros for a silent target under every selector of `up`, so the series was never absent.

**Fix.** The direct argument of `absent`, `absent_over_time` and `present_over_time` gets no zeros. `absent(up == 1)` keeps them.

**Test.** `TestRulesOnThePresenceOfUpFireAsTheirQueriesDo` in `internal/ruler`.
