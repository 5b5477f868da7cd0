# A query that was once over budget stayed without summaries

**How it showed.** A declared sum was still closed 37 minutes after a host's leak of 101,000 series had been deleted. So were a dashboard's panels after a large rule file had come and gone, and a panel whose backfill had met busy cores.

**Found by.** Independent tests on real processes.

**Cause.** Only a change of the plan opened a view again, at least 30 minutes later. And a host's series counted for as long as the roster knew them, though they had ended or been deleted.

**Fix.** The periodic review tries a declared view again after 30 s, or after four times as long as the last try took. One that a full shard closed waits until there is ample room, so that views do not push each other out in turn. Its reason is reported until it has been filled.
A host that seems over budget is counted again, by the series that the steps can read.

**Test.** `TestAViewComesBackOnceALeakIsDeleted` and `TestAViewThatGaveWayToRulesComesBackOnlyWhenThereIsRoom`.

**What it cost.** A view that never fits is being backfilled for up to a fifth of the time, and the plan says `backfilling` meanwhile.

**What failed.** Trying again did not cure the leak by itself: the deleted series were still counted.
