# Half of the servers kept their old rules if the members changed while they were cut off

**How it showed.** Of four simulated rulers, two were cut off together. The others counted a fifth member and acknowledged an edit. A minute later the two still expanded queries by the old rules, with no error.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** [The lease on the rules](an-acknowledged-rule-was-unseen.md) needs half of the members, and an edit needs a majority. Those share a server only if both count the same members. The two that were cut off were still half of the four that they knew, and renewed each other's leases.

**Fix.** The list of members is in the alerts' ledger, and a change of it counts as an edit. Until a majority of the old list has that change, or all on it that are still members have, an edit needs a majority of both lists. At first every present member had to have it, so that after a restore onto other servers no edit was acknowledged while one of those was down.

**Test.** `TestHalfOfTheServersLoseTheirLeaseIfTheMembersChange`, `TestRulesCanBeEditedOnceMostServersHaveBeenGivenUp` and `TestRulesCanBeEditedAfterARestoreOntoOtherServers` in `internal/ruler`.

**Cost.** While half of the former members are away, and one of them is still a member, an edit is saved but not acknowledged. The ledger has a new field in format 5.
