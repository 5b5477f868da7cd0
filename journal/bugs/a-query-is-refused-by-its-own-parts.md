# A lone query with a very long list can be refused for memory (open)

**How it showed.** Five idle servers with `--memory 2GiB` refused six of six queries with a list of 40,000 hosts. They were answered before reads for other servers were metered.

**Found by.** An independent tester, on real processes.

**Cause.** A peer charges each shard's part for the whole parse, and the parts come at once.

**Fix.** None yet. The parts could share one parse.

**Test.** `TestThePartsOfAQueryFitARoomThatHoldsItsSelector` is expected to fail.
