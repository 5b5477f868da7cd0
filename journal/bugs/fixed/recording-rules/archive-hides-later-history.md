# History that came after its steps were archived never got into the archive

**How it showed.** A rule with a retention was loaded, and history was pushed afterwards. The rule gave 0 where the same view gave 42, and named nobody.

**Found by.** The outside review of 0.2.

**Cause.** A step was final once it was older than `--max-late`, though an import or a raised limit can still change it.

**Fix.** Each server watches for samples that bear on archived steps. When they have stopped for 5 s, it evaluates the blocks from there on again, and puts each changed file in the place of the old one. A deletion sets off nothing. What is still to be done is not saved, so it is lost if all servers restart before one has done it, and a block is left alone once some of its samples have expired.

**Test.** `TestSamplesThatComeForArchivedStepsGetIntoTheArchiveButNotIntoAnEarlierCut` in `internal/ruler`.

**Cost.** Those blocks were evaluated by the rule as it then was, [which erased archives](an-unrelated-import-erased-an-archive.md). Replacing a file needs format 5.
