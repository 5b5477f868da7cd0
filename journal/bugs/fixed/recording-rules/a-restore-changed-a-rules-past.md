# A restore changed clean answers about a rule's past

**How it showed.** A Prometheus pushed its own results of a rule that Vouch had too. After a final backup was restored, the pushed values took the place of the rule's, for the first window of the cluster's samples. No release had this.

**Found by.** An independent test of upgrades.

**Cause.** [The fix for imported results](a-rule-replaced-imported-results.md) took all that was sent for a time before the cluster's founding to be imported. A restored cluster is founded at the restore. The fix also had no gate, so two releases could answer differently during an upgrade.

**Fix.** A rule gives way only to samples whose saved sender is an import, and only in format 9.

**Not chosen.** Carrying the first founding through backups: those of 0.6 lack it, as do the clusters that 0.6 has restored.

**Test.** `TestPushedResultsNeverStandInForARules` and `TestImportedResultsStandOnlyOnceTheUpgradeIsFinalized` in `ruler`.

**Cost.** Where the sender is no longer known, [the rule's result counts, as in 0.6](../../open/a-rule-replaces-some-imported-results.md).
