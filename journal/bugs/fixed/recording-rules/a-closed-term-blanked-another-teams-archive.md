# One team's edit had another's archive refused, a retention later

**How it showed.** Two teams archived the same name, and the one with a pattern for a selector edited its rule. Once the raw samples of that time had expired, the other's queries of its own older steps were refused.

**Found by.** An independent test on real processes.

**Cause.** A closed term has lost its text, so it matched every selector. It lacks the steps from before its own archive began.

**Fix.** Such a term is not read by a selector that excludes its team's series.

**Cost.** None.

**Test.** `TestATeamDoesNotReadAnothersClosedTerm`.
