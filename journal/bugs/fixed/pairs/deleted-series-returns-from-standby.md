# A deleted series came back from the standby of a pair

**How it showed.** Eleven seconds after a deletion got its 204, every server had the series again, with a sample that had been acknowledged before.

**Found by.** The outside review of 0.2.

**Cause.** The standby's newest samples are held in the roster for a failover, and a deletion did not look there.

**Fix.** A deletion drops the held samples that its matchers and its span cover.

**Test.** `TestADeletionTakesTheSamplesThatAreHeldForAFailover` in `internal/storage/shard`.

**Cost.** The rule is part of format 5.
