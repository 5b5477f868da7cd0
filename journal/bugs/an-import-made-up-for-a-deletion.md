# An import erased archived steps whose samples had been deleted

**How it showed.** One depot's samples were deleted, and the import of another took its archived points away.

**Found by.** An independent test of backups and upgrades.

**Cause.** A block was replaced if the new one was made of as many samples.

**Fix.** The new one must also have every series and step of the old. Otherwise only the missing points are added.

**Test.** `TestALargeImportDoesNotMakeUpForADeletion` in `ruler`.

**Cost.** An import no longer removes archived points, as of a rule with a filter or `absent`. A sum that keeps all its points is still made anew without the deleted samples, if as many are imported.
