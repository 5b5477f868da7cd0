# A clean answer about a late pair's dated series changed

**How it showed.** Both replicas were 25 s late, one missed a scrape, and the target dated its own samples. A clean answer then had an older value of one series than the same question got later.
That was one of 24,654 enumerated worlds of seed 20270110: `replica:odoo,lag=25 replica:oooo,phase=3,lag=25 dated=1 wide=3 counter=1 spread=5`.

**Found by.** The enumeration of worlds, on a new seed.

**Cause.** The seal waits at the owner's last scrape for [dated series](../../../decisions/pairs/dated-series-in-turns.md) that its lane does not count. That hold never went below the furthest time that answers had reached.
But they had reached it while the host was named. Once the name was lifted, the time in between was clean, and nothing waited for it. The audit, which was the suspect, had no part in it.

**Fix.** The hold goes back as far as the last time that was *clean*, by the target's ledger.

**Test.** `TestABacklogFillsItsHoleAndChangesNoCleanAnswer` has that world. 2,500 further worlds of its family pass.
