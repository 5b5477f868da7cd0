# A team's rule was held to its selector only by its text

**How it showed.** A rule with `scalar()` recorded and paged as another team. A file that was on its way while its team's selector was narrowed went on reading what the team had lost.
And a team that recorded `queue_depth` took the cluster's `sum(queue_depth)` from 3000 to 1, so its alert did not page.

**Found by.** Independent tests of teams.

**Cause.** Ownership was judged once, from the syntax, by the selector at the start of the request. And a sent series without the team's label passed for a copy of its rule's result.

**Fix.** Each recorded series must match its rule's selector, and each alert its team's present one. Others are left out. A file is confined once it has arrived.
Teams and rules are in different logs, so that can still race. Each second the ruler confines again any file that has another selector than its team. Only a team's own series can be copies of its results.

**Test.** `owners_test.go` in `internal/ruler`.

**Cost.** A file that loses that race, and does not fit the new selector, has its rules stopped. The log says so.
