# A look-up by a pattern for names lacked `ALERTS`

**How it showed.** The series of `{__name__=~"keep|ALERTS"}` were only those of `keep`, with no warning.

**Found by.** A tester of a fix.

**Cause.** Only a selector with exactly that name was given the cluster's own series.

**Fix.** A look-up lists `ALERTS` for a pattern that matches the name, unless it takes any name. [A query still lacks them](a-query-by-a-pattern-lacks-alerts.md).

**Test.** `TestALookUpByAPatternFindsAlerts` in `internal/ruler`.

**Cost.** A look-up can list alerts that a query with the same selector leaves out.
