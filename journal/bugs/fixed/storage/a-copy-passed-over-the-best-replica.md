# A backup or a refill passed over the best replica if that faltered for a moment

**How it showed.** `TestCopiesComeFromTheReplicaThatHasDroppedLeast` failed twice on a busy machine: of the horizons 3, 1 and 2, a backup had 2.

**Found by.** CI.

**Cause.** The replicas were sorted, and each was tried once. One that had been silent for 1.5 s, had fallen behind its log, or failed one request gave way at once to one that had dropped more. The failed runs did not log which of the three it was.

**Fix.** The choice goes by each store's last word for 15 s, and the better replicas are asked again for that long before a lesser one is. A store that has just started no longer counts its own stalls as time in which it could have heard its peers.
An independent test then restarted the best server, or paused it as an emptied one started. So if every known replica lacks something, a store that has yet to say what it has is waited for too.

**Test.** `TestACopyWaitsForTheReplicaThatKeepsMostButNotForEver` and `TestAStoreThatHasNotSaidWhatItKeepsMayKeepMore`. The test that failed is unchanged. With its process stopped for 2 to 4 s every second or two, it failed 14 times of 14 before the fix, and never after it.

**Cost.** A shard's backup or refill starts up to 15 s later if the replica that has dropped least has just died, or is up and cannot be copied. After that it comes from a lesser one, as before.
