# A rule on the absence of `up` never fired

**How it showed.** A depot went dark. `absent_over_time(up{depot="d7"}[45s])` was 1 as a query, and stayed inactive as a rule.

**Found by.** The outside review of 0.2.

**Cause.** A rule saw zeros for a silent target under every selector of `up`, so the series was never absent.

**Fix.** Under `absent`, `absent_over_time` and `present_over_time`, `up` gets no zeros. At first that held only for the direct argument, so `absent(count(up))` and the absence of a name that records `up` still never fired. `absent(up == 1)` keeps them.

**Test.** `TestRulesOnThePresenceOfUpFireAsTheirQueriesDo` and `TestRulesOnThePresenceOfWhatIsMadeOfUpFireToo` in `internal/ruler`.
