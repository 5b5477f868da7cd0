# After a restore, a pushed series that had ended counts beside its successor (open)

**How it showed.** A pusher with no `up` replaced one series by another, just after a backup. Two minutes after the restore, their sum was 2 for 1, with a warning. That lasts for the five minutes of the lookback.

**Found by.** A recorder of histories.

**Cause.** The stale marker was lost with the cluster, and a queue that has stalled leaves the same silence.

**Fix.** Vouch once [made up a marker](../fixed/completeness/a-restore-made-up-a-marker.md), which hid saved samples. Nothing else has been tried.

**Test.** `TestASeriesThatEndedInTheLostTimeDoesNotCountBesideItsSuccessor` in `internal/query` is expected to fail.
