# Half of the servers keep their old rules if the members change while they are cut off (open)

**How it showed.** Of four simulated rulers, two were cut off together. The others counted a fifth member and acknowledged an edit. A minute later the two still expanded queries by the old rules, with no error.

**Cause.** [The lease on the rules](an-acknowledged-rule-was-unseen.md) needs half of the members, and an edit needs a majority. Those share a server only if both count the same members. The two that are cut off are still half of the four that they know, and renew each other's leases.

**Fix.** None yet. An edit would have to reach a majority of each list of members that some server may still go by. Add or remove no server while half are cut off.

**Test.** `TestHalfOfTheServersLoseTheirLeaseIfTheMembersChange` in `internal/ruler` is expected to fail.
