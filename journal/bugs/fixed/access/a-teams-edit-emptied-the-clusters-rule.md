# A team's edit took the past from the cluster's rule of that name

**How it showed.** A team edited its archived rule. Later an administrator edited the cluster's rule of the same name, which had no retention. That then had no point before the team's edit, for any team, and the sum was clean.

**Found by.** An independent test on real processes.

**Cause.** A new or changed rule began after every ended term of its name, unless both were teams' and had no series in common. The team's term has only that team's series, so nothing served the rest.

**Fix.** A rule follows another owner's term only if it has taken the name over. It has not if that owner still has such a rule, or if its own last version had steps in that term.

**Cost.** None. If a team deletes its archived rule and only then the cluster loads one, that still begins at the deletion, as after any edit.

**Test.** `TestATeamsPastTakesNoneFromTheClustersRuleBesideIt`.
