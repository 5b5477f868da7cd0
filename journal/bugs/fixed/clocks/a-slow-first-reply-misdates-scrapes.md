# A slow first reply left the scrapes of a collector with a wrong clock some seconds off

**How it showed.** A collector whose clock was an hour ahead restarted while it was cut off. Once it reached the cluster, its scrapes were saved 5.1 s late, and nobody was named. The machine was overloaded.

**Found by.** An independent check of the promises.

**Cause.** A reply says only that the time is within its round trip, and the first correction went to the nearer end of that. The waiting scrapes are dated again by that correction alone. A slow reply could also make a clock that was 12 s off pass for one that needs no correction.

**Fix.** A collector does not take its first time from a reply that took over 2 s, if that reply allows its clock to be over 10 s off. It asks all servers again, and sends nothing meanwhile. Each further try may take a second longer, so that one on a slow link does not wait for ever.

**Test.** `TestASlowFirstReplyLeavesNoScrapeMisdated` and `TestACollectorOnASlowLinkDoesNotWaitForEver` in `internal/clock`.

**Cost.** A collector or a gateway that starts with such a clock sends later while all replies are slow: after four tries if they take 5 s. So does any whose replies take over 10 s. `vouch import` waits only 10 s for that, and may then fail.
Where no reply is ever quick, the time is still known only to within the round trip of the one that is taken, since nothing tells on which of its two ways it was held up.
