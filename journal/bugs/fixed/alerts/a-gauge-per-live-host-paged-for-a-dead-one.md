# A sum of gauges against a multiple of the live hosts paged for a dead one

**How it showed.** Twenty hosts had 10 connections each, and one died. `sum(open) > 10.2 * count(up == 1)` fired after 30 s. If its scrapes failed instead, an alert that a surge had raised did not resolve.

**Found by.** The developer who fixed [the same for rates](load-per-live-host-stuck-while-scrapes-failed.md).

**Cause.** Only a quotient or a sum of rates was known for a load. So the confirmation kept the host's gauge, and left it out of the count.

**Fix.** The sum of an instant selector is a load too, if it is compared with a constant multiple of the live hosts. It is then confirmed as the quotient is. A number of hosts that there ought to be still pages if another producer reports it, or if the rule has no such factor, or remembers the dead by a range or an offset.

**Test.** `TestAGaugePerLiveHostIsThatOfTheHostsThatAreLeft` in `internal/ruler`.

**Cost.** That of the quotient. If each host reports a gauge of 1, `sum(member) > 2 * sum(up)` no longer pages for the five minutes in which the last values of the dead are read. It does not in a Prometheus that scrapes them either. Other forms [remain](forms-of-rule-that-a-lack-still-sways.md).
