# A query that was once over budget stays without summaries (open)

**How it showed.** That goes for declared ones too.

**Found by.** Independent tests on real processes.

**Cause,** as read from the code. Nothing judges a closed view anew.

**Fix.** None yet.

**Test.** None yet.
