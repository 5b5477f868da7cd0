# A clean answer about a late pair's dated series can change (open)

**How it shows.** Both replicas are 25 s late, one misses a scrape, and the target dates its own samples. A clean answer then had an older value of one series than the same question gets later.
That is one of 24,654 enumerated worlds of seed 20270110: `replica:odoo,lag=25 replica:oooo,phase=3,lag=25 dated=1 wide=3 counter=1 spread=5`. It fails at `4f36dc75` too.

**Found by.** The enumeration of worlds, on a new seed.

**Cause.** Not traced. [The audit](../../decisions/pairs/endings-of-turns.md) skips [dated series](../../decisions/pairs/dated-series-in-turns.md).

**Test.** `TestTheWorldsOfKnownIssues`, which is expected to fail.
