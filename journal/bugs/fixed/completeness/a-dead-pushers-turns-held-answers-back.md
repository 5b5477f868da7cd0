# Two stray samples of a dead pusher held every answer back by up to 50 s

**How it showed.** A pusher with an interval of a minute had been dead for two. Somebody pushed two samples into one of its series, at odd times. The watermark then stood still for a minute, though the host was already named as down.

**Found by.** The simulation, in a developer's sweep of seeds.

**Cause.** Two samples off the turns of their `up` pass for those of a target that dates its own, as cAdvisor does. Such a series is awaited by those turns, and from 30 s before each. Nothing checked that the `up` still had any.

**Fix.** A series does not begin to be counted against an `up` that has not been heard for its interval and the overdue time.

**Test.** Seed 7701057 in `TestSeedsThatFoundBugs`.

**Cost.** It takes format 5. A series that is new while its `up` is held up is judged by its timestamps until that comes.
