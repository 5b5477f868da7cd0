# A busy cluster may never make up a short gap in pushes (open)

**How it showed.** Meanwhile pages are late, healthy hosts are named, and new series can be refused. Add cores.

**Found by.** Independent tests on real processes.

**Cause,** as read from the code. Repairs and queries do not yield to ingest.

**Fix.** None yet.

**Test.** None yet.
