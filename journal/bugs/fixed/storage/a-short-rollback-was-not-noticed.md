# A rollback of under 2 s was not noticed

**How it showed.** A server came back on a snapshot from under 2 s before. A collector's receipt for a lost sample passed as sound.

**Found by.** A review of what the documents admit.

**Cause.** Only silences of the log from 2 s on were kept to judge receipts by.

**Fix.** A replica also keeps the silence across its own start, however short. A majority has that one. A server that returns after the log has gone on does not, so it also keeps the silence before the first record of each run of a writer. A writer's nonces count up from a random number, and so tell its runs apart with no new field.

**Test.** `TestAReceiptShowsARollbackHoweverSoonTheServerIsBack` and `TestAServerThatReturnsLastSeesAShortRollback`.
