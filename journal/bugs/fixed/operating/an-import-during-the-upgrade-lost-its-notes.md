# An import into a cluster in format 4 was misjudged for good

**How it showed.** By reading. Its batches were rewritten for the older format, which has no notes, so the shards guessed at intervals and took some failures for endings. The upgrade did not mend that, and nor did importing again.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** A collector must get its samples through in either format, and the importer shares its link.

**Fix.** An import's batches are not rewritten. The cluster refuses them until it is in format 5, and the importer says so after two minutes. A server of the version before calls them invalid instead. The importer took that for a verdict on their samples, and skipped them, so it now waits for that too.

**Test.** None now. The code went when [format 6](../../../decisions/operating/format-6.md) ended clusters of mixed versions.

**Cost.** This version's `vouch import` needs a cluster whose upgrade is done.
