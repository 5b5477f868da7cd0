# A late sample kept a host named as `limited` for five minutes after its refusals

**How it showed.** A pusher came back from a long silence with its clock too far ahead, and was refused for 30 s. Somebody pushed a late sample into those 30 s.
Minutes after the clock was right again, answers about that series still named the host.

**Found by.** The simulation, in seed 36 on the real log.

**Cause.** The refusals of a series with no known interval end at the first later sample that is taken. To save work, only series with no interval were looked up among them.
The late sample was too old to end anything, but gave the series its interval back. So no later sample was looked up.

**Fix.** A series is also looked up when its samples do not follow at its last gap. A backfill that arrives scrape by scrape and joins the live samples evenly still leaves the host named for five minutes.

**Test.** Seed 36 of `TestOnRaft` in `tools/sim`.

**Cost.** While a producer has refused series, its uneven series are looked up too. That was not measured.
