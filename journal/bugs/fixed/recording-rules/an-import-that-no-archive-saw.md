# An archive missed an import if all servers crashed within a second of it, and could not replay it in time

**How it showed.** By reading, and in simulated time. Samples came for archived steps, no server looked for them for 20 minutes, and the archive kept its old values.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** A shard lists its revisions only for 15 minutes, and only since the checkpoint that it started from. Servers look at that list every second, unless they are evaluating a block, and [put what they find in the ledger](archives-miss-some-steps.md). So all had to die before that, and then either stay down for 15 minutes or have taken a checkpoint in between.

**Fix.** For each of the last 64 minutes that had a revision, a shard keeps their positions and the earliest time that they reached, also in its checkpoint and its mirrors. A server that finds the list too short looks there, from the position that the ledger says has been watched. That position moves on with each block, so no backlog is taken for an import: what came before a block is in it, and what came after reaches archived steps only if it is older than `--max-late`.

**Test.** `TestAnArchiveTakesInAnImportThatNoServerLivedToSee` in `internal/ruler`.

**Cost.** Under 1 KiB in each checkpoint, and in each delta with a revision; both have a new version. The note names no producer. So a restart soon after an import of other series has the blocks of that time evaluated once more. That already happened once an import's series had been forgotten.
