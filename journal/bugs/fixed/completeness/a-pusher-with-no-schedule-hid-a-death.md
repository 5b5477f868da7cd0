# A pusher with no schedule hid a collector's death

**How it showed.** Somebody pushed a few samples into a collector's series, minutes apart, and had once pushed its `up` too. The collector then fell silent. Answers showed the last value and named nobody, for up to five minutes.

**Found by.** The simulation: seed 40000027, and seed 40000603 on the real log.

**Cause.** The `up` made the pusher a scraper, and its pauses became its interval. By that it was on time, so its lane covered the series, and cover takes another lane's absence away.

**Fix.** An anonymous sender that keeps no steady interval covers nothing for a lane that is over one and a half times as quick. A slower sender that keeps its schedule still does, since that is a failover.

**Test.** `TestAPusherWithNoScheduleHidesNoDeathOfACollector`, and the first seed.
