# An import does not get into archived steps whose rule has been edited, or whose samples have been deleted

**How it showed.** A rule's steps were archived, the rule was edited, and then a host's history was imported for that time. The archive lacked the host. The same holds for steps that 0.2 archived, and for those whose samples could not be counted.
If an import brings at least as many samples as a deletion took from the same selector, it does get in, and the block then lacks the deleted ones.

**Found by.** The author of [the fix that costs this](an-unrelated-import-erased-an-archive.md).

**Cause.** A block has the results of a rule, and not its inputs. Once those or the rule have gone, nothing can add the new samples to it.

**At first.** Evaluating such blocks again was built first, and erased archives. Keeping the old points beside the new ones would count a series twice after an edit of its labels, and would keep an `absent` that the import has made false. So the block stays, since its data cannot be had again and the import's can still be queried.

**Fix.** [Tiles](../../../decisions/recording-rules/tiles.md) closed it. A term keeps its rule's text, by which its blocks are evaluated again. Where inputs were deleted, the block keeps its points and takes those that it lacks. Blocks that formats 4 and 5 archived have no text, and stay as they are.

**Test.** `TestAnImportGetsIntoTheArchiveOfAnEditedRule` in `internal/ruler`.
