# A pair was clean while a backlog waited

**How it showed.** Both replicas were cut off, and the standby's backlog came first. An answer was clean without its first scrape, which a later answer had.

**Found by.** An independent test of recorded histories.

**Cause.** A late value does not hold the seal while it waits for the leader, so its series is named. `Unsealed` did that only from nine tenths of an interval after the last published value, but a value is published from half an interval on.

**Fix.** The name begins with the first waiting value that could stand in for the leader's turn. It does so once a later value waits too, or if that turn was overdue when it came. Naming every such value would name a healthy pair that is always late.

**Test.** `TestWhicheverBacklogComesFirstFillsOnlyWhatWasNamed`.
