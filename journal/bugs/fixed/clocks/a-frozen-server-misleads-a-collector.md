# A server whose clocks both stood still misled a collector that heard no other

**How it showed.** In simulated time. One of three servers was paused for 15 s with both its clocks, and then told its old time. A collector that had just started took that for the truth, and so did one that reached no other server for 5 s.
The first moved the timestamps of its spool back by the pause, and the second dropped its spool. Both dated their scrapes too early until they heard the right time.
And a collector whose first server had been suspended, and told no time at all, began to send by a clock that nobody had checked.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** Nothing on that server shows [the pause](a-woken-server-made-collectors-drop-their-spools.md) until it has heard from another, and a collector trusted any one server over its own clock.

**Fix.** A reply says which server gave it, how many there are, and whether most have had the same time within 3 s. A collector moves its time at the first contact, or back at any other, only once most servers put it no later.
It asks them all at once. If it cannot reach so many, it waits for 5 s. Then one will do that has most others with it, and so will half of the servers. It sends nothing before it has been told the time.
At first it asked the rest only once those that it had tried had all answered or timed out. One silent server then kept a host with a wrong clock from sending for 5 to 8 s, and several for a minute or more, so that it was named or paged. Now it asks at the first reply, and again every 2.5 s.

**Test.** `TestAServerWhoseClocksBothStoodStillMisleadsNoCollector` and `TestACollectorTakesNoTimeButTheRightOne` in `internal/clock`, and `TestACollectorAsksOtherServersBeforeItGivesUpItsOwnTime` and `TestASilentServerDoesNotKeepTheTimeFromACollector` in `internal/collector/uplink`.

**Cost.** The header `Vouch-Teller`, which version 0.2 ignores. Its servers send none, and are believed as before. A collector or gateway whose clock is over a second off asks every server once as it starts.
If it reaches no more than half of them, it begins to send about 5 s later, and not at all while under half are up. A pause that half of the servers share is, to whoever reaches only those, the cluster's time.
