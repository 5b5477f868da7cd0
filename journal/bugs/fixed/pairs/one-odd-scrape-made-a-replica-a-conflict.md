# One scrape out of turn made a labelled replica a conflict

**How it showed.** On busy cores a real pair was named as a `conflict` around a relabelling, in 16 of 36 disturbed runs.

**Found by.** A review of a test that failed now and then.

**Cause.** A scrape out of turn raised the doubt that two servers share one label. A stale marker or a gauge's dip then counted as proof. A thaw just before a turn also passed for a lasting pattern.

**Fix.** Neither counts against a sender that has a replica label. Two servers with one label and one address should now be caught only by their lasting pattern, which takes some scrapes more.

**Test.** The script `pairs/busy_senders.txt`.
