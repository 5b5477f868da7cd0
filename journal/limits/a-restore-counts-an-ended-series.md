# After a restore, a pushed series that had ended counts beside its successor (a limit)

**How it showed.** A pusher with no `up` replaced one series by another, just after a backup. Two minutes after the restore, their sum was 2 for 1, with a warning. That lasts until the last saved sample is five minutes old, so it takes a backup that is younger.

**Found by.** A recorder of histories.

**Cause.** The stale marker was lost with the cluster. A pusher that has begun a second series, and whose queue for the first has stalled, leaves the same backup and sends the same after it. Its sum is 2.

**What was tried.** Vouch once [made up a marker](../bugs/fixed/completeness/a-restore-made-up-a-marker.md), which hid saved samples in that second history.

**What was not.** A gateway that outlives the restore has seen the real marker, and could send it again. Every gateway would have to keep five minutes of markers at all times.
And a failed scrape's markers, sent again without their `up`, would pass for endings.

**Why it is a limit.** The servers cannot tell the two apart. The answer names the series, and no alert rests on it.

**Test.** `TestASeriesThatWasReplacedInTheLostTimeCountsLikeOneWhoseQueueHasStalled` in `query` has the twins.
