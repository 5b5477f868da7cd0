# A pair gains or loses a few scrapes as its interval changes (a limit)

**How it showed.** In random runs in which both replicas raised their interval, over a third had one sample more than either had sent. One in twelve had more where the replicas changed minutes apart or one was cut off, and mostly two. Where they lowered it and the followed one died just then, one in twenty lost a scrape or two. Until the followed replica has lowered its interval, the other's extra scrapes are dropped.

**Found by.** The simulation, or another of the project's random tests.

**Cause.** Remote write does not say what the interval is. The first long gap of the followed replica looks like its death, and the other must take over before the producer is overdue. The first sample at a shorter interval looks like a repeat. Two replicas that lose every other scrape look like two that have slowed.

**Fix.** None is possible for the first scrape. When the followed replica is 7.5 s late, one that has died and one that has slowed have sent the same. To wait would make a host absent in every failover, and a sample that answers have used cannot be taken back. To name the time would name every healthy pair at each failover or reload, for what a single Prometheus does too: a reload gives a target a new turn, and so one scrape more or less. What went on after it is fixed, for [live samples](../bugs/fixed/pairs/pair-doubled-by-a-longer-interval.md) and for [most backlogs](../bugs/fixed/pairs/pair-backlog-doubled-after-a-longer-interval.md). Guessing the longer interval from fewer gaps lost scrapes of pairs whose interval had not changed.

**A lowered interval.** A standby's sample was dismissed by the interval that it had shown so far, so from 30 s to 5 s three scrapes were not published. A sample that comes early for its lane now waits for that lane's next.
Only the scrape at which the interval changes can still be passed over, since it is on the old schedule. That time is named, unless the other replica lacks nothing at its own interval.

**Limit.** A raised interval gains the one scrape of a failover. A pair that loses every other scrape is named until it has done so [ten times in a row](losses-that-look-healthy.md), and its scrapes are not all interleaved.

**Test.** In `tools/worlds`, `TestAPairThatLowersItsIntervalLacksScrapesOnlyAtOneSeam` and `TestAPairThatRaisesItsIntervalGainsOnlyTheScrapesOfTwoFailovers`.
`TestAPairThatRaisesItsIntervalGainsOneScrapeAtMost` holds it to the limit.
`TestAReplicaThatSlowsDownIsFailedOverLikeOneThatDied` and `TestAPairThatLosesEveryOtherScrapeSendsWhatOneThatHasSlowedDownDoes` each play two worlds, and compare what they sent.
`TestReplicasThatSlowDownInTurnAreFailedOverLikeTwoThatFailInTurn` does so for the second scrape.

**Why not the safe answer.** One scrape more at a failover is what [pairs](../../docs/pairs.md) are allowed. Of 864 worlds with reloads, lags and stalls, 254 gained one, 46 two, and none more.
A second comes of a second change of hands, when the replica that took over slows down too. Each sample is a scrape of its own, so only counts and sums over time are off.
That time could be named once both prove alive. It was not built, since every `rate` over a healthy pair's reload would then warn.

**An attempt at the second scrape.** A replica that had had a long gap waited for its rival by that gap, and not by the old interval. Of 256 worlds with reloads, 19 then gained two scrapes, where 32 had.
But a standby that has just been restarted has had a long gap too. Of 144 rolling restarts, 84 named their host, where 24 had. Waiting only after two such gaps named no more, and still left 28 worlds with two. Neither was kept.

**Why it is a limit.** A review of every open loss and wrong answer found that this breaks no promise, or cannot be helped. Its twin holds: a replica that slows down has sent what a dead one has. Each sample that is shown is real, and there once.
