# A server whose clocks both stood still can mislead a collector that hears no other (open)

**How it showed.** In simulated time. One of three servers was paused for 15 s with both its clocks, and then told its old time. A collector that had just started took that for the truth, and so did one that reached no other server for 5 s.
Both count their timestamps as wrong. The first moves those of its spool back by the pause, and the second drops its spool, which is named. Both date their scrapes too early until they hear the right time.

**Cause.** Nothing on that server shows [the pause](a-woken-server-made-collectors-drop-their-spools.md) until it has heard from another, and a collector trusts the cluster over its own clock.

**Fix.** None yet. A server could tell no time unless most servers have answered it within 3 s. But a collector waits to be told the time, so none could then start while half of the servers are down, and a first reply within those seconds would still mislead.
A full fix has a collector ask a second server before it gives up its own time.

**Test.** `TestAServerWhoseClocksBothStoodStillMisleadsNoCollector` in `internal/clock`, which is expected to fail.
