# A slow first reply leaves the scrapes of a collector with a wrong clock some seconds off (open)

**How it showed.** A collector whose clock was an hour ahead restarted while it was cut off. Once it reached the cluster, its scrapes were saved 5.1 s late, and nobody was named. The machine was overloaded.

**Found by.** An independent check of the promises.

**Cause.** A reply says only that the time is within its round trip, and the first correction goes to the nearer end of that. The waiting scrapes are dated again by that correction alone. The round trip was inferred, and not recorded.

**Fix.** None has been tried. The collector could wait for a quick reply before it corrects them, but one on a slow link must not wait for ever.

**Test.** `TestASlowFirstReplyLeavesNoScrapeMisdated` in `internal/clock`, which is expected to fail.
