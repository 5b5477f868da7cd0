# A team shortened another's archive

**How it showed.** A team was split in two, and both kept its rule for 400 days. One then shortened its own to 3 days, and the other's 1,080 archived points were dropped.
Likewise, an edit of a rule that both the cluster's rule and a team's namesake read gave the team's archive the cluster's shorter retention.

**Found by.** An independent test on real processes. [An earlier fix](a-teams-retention-archived-anothers.md) had caused it. The second case was found by reading.

**Cause.** A rule gave its retention to any term that it had succeeded, if their selectors overlapped at all.

**Fix.** A retention is raised as before. It is lowered only for a term of the same owner, all of whose series that owner still has.

**Cost.** A team that has been narrowed cannot shorten what it had archived before. That stays until it expires, or until the team has those series again and shortens it then.

**Test.** `TestATeamShortensNoArchiveThatHasAnothersSeries` and `TestAnEditOfASharedInputGivesATeamsArchiveNoShorterRetention`.
