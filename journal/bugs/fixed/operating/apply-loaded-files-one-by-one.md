# `vouch rules apply` loaded its files one by one, and rules ran on what lay between

**How it showed.** A recording rule was moved from one file to another in one command. An alert on its absence paged, and a firing alert that read it was resolved. If the second file had a mistake, the first was loaded all the same, and that lasted until someone corrected it. And at a first load, a rule with a retention of its own was archived before the file that recorded its input had come, so that its history was 0 for good where the expression gave 4.

**Found by.** A tester of the operator's tools.

**Cause.** The command sent one request, and so made one edit, for each file, and went on past a file with a mistake. A recorded name that no loaded file defines is a clean empty result. With one server down each edit waits for a lease, so eight files took 14 s.

**Fix.** The command reads and checks all its files, and sends them in one request to `POST /api/v1/rules/files`. The server makes one edit of them or none, as it does for `--rules`. The log's record is the one that a reload has always written, so servers of the version before follow it. Such a server lacks the route, and the command then changes nothing and says so. A single file goes by the old route. `vouch up` loads its two example files in the same way. `vouch plan apply` already made one edit of its files.

**Test.** `TestRuleFilesThatAreAppliedTogetherAreOneEdit` in `tools/e2e`. `TestFilesThatSwellTogetherAreRefused` in `internal/ruler` shows the bound on what one request may become.

**Cost.** One bad file keeps out all the others of its command. The limits on one request and on one edit now hold for the files together. During an upgrade, several files can be applied only through an upgraded server. No format changes.
