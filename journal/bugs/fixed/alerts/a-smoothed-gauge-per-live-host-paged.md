# A sum of smoothed gauges against a multiple of the live hosts paged for a dead one

**How it showed.** Twenty hosts had 10 connections each, and one died. `sum(avg_over_time(open[1m])) > 10.2 * sum(up)` fired after 30 s, and went on firing. If six died, an alert that a surge had raised did not resolve.

**Found by.** The developer who fixed [the same for a bare gauge](a-gauge-per-live-host-paged-for-a-dead-one.md).

**Cause.** Any range was taken for one that is there to remember the dead.

**Fix.** `avg_over_time` over at most 5 minutes is a load, as the bare gauge is. With one or six hosts dead, failing or silent for a minute, and with a load that stayed, rose or fell, the rule then paged and resolved just as its quotient does. A number of hosts that another producer reports still pages, and so does a longer range or another function.

**Test.** `TestASmoothedGaugePerLiveHostIsThatOfTheHostsThatAreLeft` in `internal/ruler`.

**Cost.** If each host reports a gauge of 1, `sum(avg_over_time(member[5m])) > 1.02 * sum(up)` no longer pages for one dead host of twenty. It was held back for six already. Write it with `max_over_time`. Other forms [remain](forms-of-rule-that-a-lack-still-sways.md).
