# A pair hid the scrape before a marker

**How it showed.** A leader's scrape failed while its standby was dark. The standby's backlog filled all of that time but its first scrape, which was dated just before the leader's marker.

**Found by.** An independent test of recorded histories.

**Cause.** `isSupplied` took the marker for the leader's sample of that scrape.

**Fix.** Only a value supplies a scrape. The published marker stays, and the time from it to the next value is named.

**Test.** `TestABacklogFillsTheTurnOfItsOwnersFailure`.
