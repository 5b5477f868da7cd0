# An unconfirmed read spoiled later answers about a recorded name

**How it showed.** A server that had just restarted gave certified, clean sums over a recorded name that were too low, such as 35 for 76. That went on for at least 18 s, in nine answers. The other servers were right.

**Found by.** [The last check of 0.6](../../../checks/last-check-of-0.6.md), with the recorder on nine servers.

**Cause.** Just before, that server had answered the same query with `unconfirmed=allow`, while it had nothing of two shards. That answer said so. But the steps that it had evaluated went into the server's cache of recorded steps, like any others.
The cache of results already kept such requests out. Version 0.5 has the same code.

**Fix.** An unconfirmed request keeps its steps to itself.

**Test.** `TestAnUnconfirmedReadOfARecordedNameChangesNoLaterAnswer`, which gave 6 for 10 without the fix.
