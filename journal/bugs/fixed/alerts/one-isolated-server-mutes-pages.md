# One server that thought it was isolated stopped dead hosts' pages, and then answers

**How it showed.** Two of three servers were well and acknowledged every push. A host died and did not page in 100 s, and after a minute sums over the fleet were refused as `stale`. The third server had a flapping link, or could not reach the others' HTTP ports. After a failed join, stopping any one server did the same.

**Found by.** Independent testers, on real processes.

**Cause.** Any owner's tick with `IsRefusing` restarted every producer's timers. `server.isolated` also counted members that were still joining, so two survivors of three took themselves for half of four.

**Fix.** Senders try every server, so silence counts while any owner can hear them. `Roster.Attend` pauses absence only once no owner has said so for 2.5 s. That also covers one server whose disk is slow or whose clock is wrong. Such a server lists the producers that it turns away, as in an overload. Only voters count towards isolation.

A server that has refused senders and cannot say which still pauses everybody, by the new flag `PausesAbsence`. That takes a gateway of 0.3, or all of its relays in use.

Dropping the flag for isolation would be no fix: two servers in a zone without an uplink are a majority of their shards, and would page for all hosts there.

**Cost.** Ticks apply differently, and a checkpoint has one more number. Both are part of format 7.

**Test.** `TestSilenceCountsWhileAnyOwnerCanHear` in `internal/storage/store`, and `TestAServerIsIsolatedOnlyWithoutAMajorityOfThoseThatHaveJoined` in `internal/server`.
