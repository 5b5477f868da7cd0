# A move or an upgrade can page for healthy hosts (open)

**How it showed.** Such are an Operator's pair from 0.3, a restart in agent mode, and a `depot` label that is added later.

**Found by.** Independent tests on real processes.

**Cause,** as read from the code. Nothing ends the old series, and a producer's labels only narrow.

**Fix.** None yet.

**Test.** None yet.
