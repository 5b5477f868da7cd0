# Two deletions ended the cuts of queries between them

**How it showed.** After two deletions of 30 s, two hours apart, a query of the hour between them got `cut_expired`.

**Found by.** An independent test of the core.

**Cause.** The deleted times were joined into one span before they were compared with what the query reads.

**Fix.** Each is compared by itself. With `source=summary` such a cut is still refused, since the summaries are computed anew.

**Cost.** None.

**Test.** `TestACutOutlivesDeletionsBeforeAndAfterWhatItReads`.
