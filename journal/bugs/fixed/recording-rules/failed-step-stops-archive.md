# One failing step stopped an archive, and took sound steps with it

**How it showed.** A join had a duplicate for a few seconds. The archive stood still until those samples expired, and then skipped ahead. A namesake that never failed lacked 11 of 60 steps.

**Found by.** The outside review of 0.2.

**Cause.** A block failed as a whole, and there was no way past a step.

**Fix.** A block is halved until it ends before the failing step. That step is tried for half the time that its samples last, so that the rule can be mended. Then it is archived with the failing rule's series withheld.

**Test.** `TestAFailingStepIsWithheldAndStopsNoArchive` in `internal/ruler`.

**Cost.** A rule that is mended after that does not get those steps back.
