# A recovery looked only at logs, and discarded the stores that did not fit

**How it showed.** One bit flipped near the end of a single server's log. `--force-join` then set every shard aside, and nothing was answered again. A survivor whose store was still fetching a checkpoint lost its shard likewise.

**Found by.** The outside review of 0.2.

**Cause.** The new log ended where the best log did. A checkpoint past that was taken for another history's, and one from before the log's start could not follow it.

**Fix.** Each store tells the log what it has saved and applied, and members report that. A recovery joins the best checkpoint and the best log, or goes on from the checkpoint alone if the log ends before it or begins after it. The latter is offered also while the log has its majority. The plan waits while a store cannot read its checkpoint, or has more in memory than its log could give again, which it then saves. No last checkpoint is taken of a state that the new history does not inherit.

**Test.** `TestARecoveryGoesOnFromACheckpointThatIsPastEveryLog`, `TestALogThatBeginsAfterEveryCheckpointGoesBackToTheBest` and `TestARecoveryWaitsForWhatReadersHave` in `internal/log/consensus`, and `TestALogThatHasLostItsEndGoesOnFromTheCheckpoint` in `internal/storage/store`.

**Cost.** Reports and forks have new fields, which format 4 ignores, so a recovery that needs them is refused while an older build is in touch. Each manifest is read once more at a start. Entries that begin after every checkpoint are given up, as nothing can follow them.
