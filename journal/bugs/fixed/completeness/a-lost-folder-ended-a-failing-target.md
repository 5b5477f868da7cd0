# A failing target's series ended once its collector had lost its folder, if its up was another producer's

**How it showed.** Two targets fed one producer under `honor_labels`. Their collector came back without its `--dir`, and one of them failed. After five minutes the producer's sum was clean and halved, while that target's `up` was 0. It was so at once if the two had last been scraped in the same millisecond, as they often are after a pause.

**Found by.** A tester of recent fixes.

**Cause.** The new collector had never seen the target's series, so it could not tell their producer of the failure. The shard took the other target's series as proof that they had gone: by carrying on for five minutes, or as [the witness of a scrape that lacked them](series-that-goes-with-a-lost-folder.md). A host's own collector served as such proof too, even while the one that had the series was dead.

**Fix.** A collector says in all its batches whether it has a target that it has not reached since it started, of a job with `honor_labels` or with metric relabeling that changes labels. Meanwhile the shard gives up none of the series that it may have taken over, marks none that has no `up`, and keeps the failures that its earlier run told of. A series with no `up` whose collector is dead waits until another has come after that one.

**Test.** `TestAFailingTargetThatItsCollectorHasForgottenIsNotEndedByAnother`, `TestTheSeriesOfADeadCollectorWaitThoughTheirUpIsAnotherProducers` and `TestAFailureGoesOnThoughItsCollectorHasLostTheFilesOfItsTargets`.

**Cost.** It is part of format 5, and takes ten bytes in each batch while there is such a target. A series with no `up` that did go with a lost folder stays named until every such target has been reached or removed. One whose collector is dead and not replaced is named for a day, and not for five minutes. A target that the new collector does not discover counts as removed.
