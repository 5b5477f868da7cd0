# An archive misses an import if all servers crash within a second of it, and cannot replay it in time (open)

**How it showed.** By reading, and in simulated time. Samples came for archived steps, no server looked for them for 20 minutes, and the archive kept its old values.

**Cause.** A shard lists its revisions only for 15 minutes, and only since the checkpoint that it started from. Servers look at that list every second, unless they are evaluating a block, and [put what they find in the ledger](archives-miss-some-steps.md). So all must die before that, and then either stay down for 15 minutes or have taken a checkpoint in between.

**Fix.** None. To evaluate every block again whenever a server cannot tell would do that at each restart, by a rule that may have been edited since, which an archive promises not to do. To keep them in the shards' checkpoints would take each one's producer, since a mere note of the earliest would do the same after any other host's backlog. That was not built. Answers from an archive always warn that they cannot be verified.

**Test.** `TestAnArchiveTakesInAnImportThatNoServerLivedToSee` in `internal/ruler`, which is expected to fail.
