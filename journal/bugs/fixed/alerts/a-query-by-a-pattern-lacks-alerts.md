# A query with a pattern for names lacks `ALERTS`

**How it showed.** With one series of `load` and one alert, `count({__name__=~"load|ALERTS"})` was 1, with no warning. Prometheus has 2.

**Found by.** The developer who fixed [the same for look-ups](a-look-up-by-a-pattern-lacked-alerts.md).

**Cause.** `ALERTS` is made up as it is read, and only for a selector with exactly that name, as are Vouch's other own series. That name is also what makes a rule wait for those before it, and keeps a query off summaries.

**At first.** No fix was built. The answer now warns, but an alerting rule is still decided without them. The pattern could be split as it is for recorded names, but a declared query or a rule whose pattern matches `ALERTS` by chance would then need raw samples.

**Fix.** [Tiles](../../../decisions/recording-rules/tiles.md) closed it. While there are alerting rules, a query whose pattern matches `ALERTS` takes the exact path, where `Select` adds them. In a rule, a selector that takes any name still does not see them, or `absent({team="a"})` would end its own alert.

**Test.** `TestAQueryByAPatternHasAlerts` in `internal/ruler`.
