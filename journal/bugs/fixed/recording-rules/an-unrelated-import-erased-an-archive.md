# An import of another metric erased the archived steps of a rule that had been edited, or whose samples had been deleted

**How it showed.** A rule's raw series were deleted, or it was edited for a renamed metric. Two samples of another metric were then imported for one of its hosts, and 10 s later its archive was empty. A restart soon after any import did the same. Version 0.2 kept those steps.

**Found by.** A tester of the operator's tools.

**Cause.** [The watch for imports](archive-hides-later-history.md) goes by producers or by minutes. Whatever it found had the blocks replaced by what today's rule made of today's samples.

**Fix.** A block keeps a hash of its rule, and a count of the samples that this selects in the time that its steps read. It is replaced only by the same rule, with at least as many. One that 0.2 wrote has neither, and is never replaced, as in 0.2.

**Test.** `TestOtherSamplesTakeNothingFromAnArchive` in `internal/ruler`.

**Cost.** One more query for each of a rule's selectors and each block. Archives' files have a few more numbers for each block, which 0.2 ignores. [An import for such blocks stays out of them](an-import-after-an-edit-is-not-archived.md).
