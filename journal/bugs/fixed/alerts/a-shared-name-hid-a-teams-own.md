# A shared instance or alert name hid a team's own

**How it showed.** Two teams each scraped their own `redis:9121`. When one's sender died, `HostDead` never paged, and that team's fleet was empty. And one team's rule hid the `ALERTS` of that name which another team pushed.

**Found by.** An independent tester, on real processes and by reading.

**Cause.** Ownership was judged for a whole producer, by the labels that all its series share, and for a whole name.

**Fix.** Shards now know all teams. A producer with `up` series of different teams is divided into members by the teams' labels, as it is by `cluster`. Only readers go by that, so samples are judged as before.
Making those labels member labels everywhere would have split every source that has many namespaces and no `up`. A team's rule now hides only that team's pushed alerts.

**Cost.** For 5 s in each minute, and after a change, ticks carry all teams' selectors. A host with targets of two teams counts as two sources, and pages for each.

**Test.** `TestATeamsDeadHostPagesThoughAnotherTeamHasItsInstance` and `TestATeamsRuleDoesNotHideAnothersPushedAlertOfThatName`.

**A false page that the fix caused.** An independent tester found that a recorded `sum by (instance)` of such a host became a third member, which paged when its rule was deleted or slowed.
A member with no `up`, which only teams' labels set apart from one with an `up`, is now absent only with its producer. Its series are still named, and it still counts as a source.
Putting them into a team's member would have taken away the labels by which that team is paged. `TestARecordedSeriesDoesNotPageAHostThatTeamsShare` shows it.

**A probe that is no bug.** Four of five senders were restarted with a new team label, and left no markers. `sum(load)` was then 90 for 50, since the old series are in the lookback, as in Prometheus. Each such answer named those four, and none was clean.
Without teams it is withheld, as four of five sources are missing, and not four of nine.
