# A sample that its target dates can stay hidden where an import ends (open)

**How it showed.** Targets dated their own samples. Their history was imported, and a live sender carried on with no scrape missing.
On 7 of 240 hosts a sample that was dated just before the first live scrape stayed hidden, and the answer was clean. Other hosts lacked one and were named.
If a counter is really reset between the two, or an untyped gauge falls, the first live sample is often hidden too. That time is named, and 0.6 hides one as well.

**Found by.** An independent test of imports.

**Cause.** Neither is traced. The hidden sample is dated in the import's term, before the live sender's first turn. At a reset, the fall probably passes for one that two senders' clocks would fake, though both times are the target's.

**Fix.** None has been tried.

**Test.** `TestNoDatedSampleIsHiddenWhereAnImportEnds` in `internal/roster` has both, and is expected to fail.
