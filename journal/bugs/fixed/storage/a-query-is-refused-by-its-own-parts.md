# A lone query with a very long list was refused for memory

**How it showed.** Five idle servers with `--memory 2GiB` refused six of six queries with a list of 40,000 hosts. They were answered before reads for other servers were metered.

**Found by.** An independent tester, on real processes.

**Cause.** A peer parsed the whole text for each shard's part, and the parts come at once.

**Fix.** Requests in flight that have the same text share one parse. Its memory is charged once, until the last of them ends.

**Test.** `TestThePartsOfAQueryFitARoomThatHoldsItsSelector`.
