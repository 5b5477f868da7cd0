# Samples that were sent under one of Vouch's own names got into its answers

**How it showed.** A Prometheus with the same rules sent its `ALERTS`. Each alert then counted twice, joins failed, and the watermark was later than those samples were complete. A host that pushed `__archived_0` changed the answers about every archived rule.

**Found by.** The outside review of 0.2.

**Cause.** A selector on such a name read both the cluster's own series and the shards, as if they could have none in common.

**Fix.** It reads only the cluster's own, and has no producers. What was sent is still saved, and [can be read](sent-alerts-are-hidden.md).

**Test.** `TestWhatIsSentUnderABuiltInNameChangesNothing` and `TestWhatIsSentUnderAnArchivesAliasChangesNothing` in `internal/ruler`.
