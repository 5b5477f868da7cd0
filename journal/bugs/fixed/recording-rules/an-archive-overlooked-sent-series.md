# An archive overlooked what was sent under the recorded names that its rule uses

**How it showed.** History that was imported under a recorded name was missing from the archive of a rule over that name. And once series that were sent under an archived name had been deleted, an unrelated import erased them from its archive.

**Found by.** A tester of [the fix for the other such erasures](an-unrelated-import-erased-an-archive.md).

**Cause.** The watch for imports and the count of a block's inputs both went by the expanded rule, in which no recorded name is left.

**Fix.** Both also select what was sent under each name that the expansion passes through. The count is kept for each selector, so that an import of one metric cannot make up for the deletion of another. It is saved anew even if the import changes no value, and a block waits for it if counting is refused for load.

**Test.** `TestAnArchiveKeepsWhatWasSentUnderTheNamesThatItUses` and `TestAnImportThatChangesNoValueDoesNotMakeUpForALaterDeletion` in `internal/ruler`.

**Cost.** One more query for each such name and each block.
