# A deletion of any series ends every cut (open)

**How it showed.** After a deletion, a query at an earlier cut is refused as `cut_expired`, though it reads none of the deleted series. A cut is meant to last 15 minutes, and a page links to one.

**Cause.** A shard keeps one position of its last deletion, and reads nothing from before that.

**Fix.** None was tried yet. The roster already lists what each deletion selected, so a read could be refused only if it may match one.

**Test.** `TestACutOutlivesTheDeletionOfSeriesThatItDoesNotRead`, which is expected to fail.
