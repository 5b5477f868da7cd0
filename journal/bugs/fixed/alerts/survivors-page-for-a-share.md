# The hosts that are left page for a share of the fleet

**How it showed.** Four of a depot's ten hosts were cut off, and its traffic eased to 81% of the mean. Rules for under 55% of the mean paged. The same bound as a constant was held back.

**Found by.** An independent test of alerts.

**Cause.** To try any number of hosts like those that are left, `overlay.Scaled` multiplies all totals alike. That cancels out between totals of different hosts.

**Fix.** Each group of each total is also multiplied by the hosts that it had, over those that are left (`overlay/turnout.go`). Hosts are put in groups by the labels that all of them have on every series, such as `depot`.
So errors and requests of the same hosts get the same factor, even if only the survivors have any errors.

**What was rejected,** by thought alone.
- To multiply only the short totals by a million: `min(x) / avg(x)` is then near 0, and pages again.
- To go by the text, and give finer groupings a larger factor: `by (code)` has the same hosts as the whole.
- Coverage's own counts: a series of errors that only one survivor has would get no factor, and its page would be held.

**What failed.** A bound of 128 groups passed the limit of 600 operations in a query, and the rule then lost its page. A trial with 300 short depots showed that. The factors now have a share of that limit, which is halved until the query fits.

**Cost.** The reading Survivors makes a pass over the query's producers for each total. A rule that compares totals of different hosts, or reads a recorded name, has a join in that reading.

**Not covered.** Hosts that are told apart only by a label that is on some of their series, and the groups beyond those that lack most, are scaled alike as before. Each factor is written into the query, which has room for 62 groups of one label.

**Test.** `TestTheHostsThatAreLeftPageForNoShareOfTheFleet` in `internal/ruler`: twenty-one spellings stay silent, and the survivors' own failures page. `TestTheHostsThatAreLeftPageHoweverManyGroupsAreShort` has a hundred short groups.

**A bug of the fix.** An independent test of the fix found that `sum(depot:errors) / sum(depot:requests) > 0.3` no longer paged for the hosts that were left. Each depot's total was made up, so a short depot's healthy survivors outweighed the failing ones.
`overlay/compared.go` now follows each total up through the query and its recording rules. Groups are made up only by the labels that the query compares, and a `sum` or an `avg` over them compares none. A sum of recorded totals is no longer made up twice.
That costs a walk over the rules' text in the reading Survivors. In a rule that both compares depots and has such a ratio, depots are scaled alike as before the fix, since a lost page is worse than a false one.
`TestTheHostsThatAreLeftPageForARatioOfTheFleetHoweverItIsSummed` has nine spellings.
