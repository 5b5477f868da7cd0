# A share of healthy targets is held back if failing scrapes alone make it too low (a limit)

**How it showed.** The scrapes of one of twenty hosts failed. `sum(ok) / count(up) < 0.97` did not fire, and `VouchRulesUnknown` paged in its place. Whoever divides by `count(up)` means a failing target to count as unhealthy, and a Prometheus would page. So did Vouch, after 45 s, until [the fix for the load per live host](../bugs/fixed/alerts/load-per-live-host-stuck-while-scrapes-failed.md).

**Found by.** A tester of the fixes to alerting rules.

**Cause.** The rule has the form of a load per host. That is too low only because a host's samples are missing, so it is held back, as it is for a dead host.

**Earlier attempts.** None. Letting a plain `count(up)` lack no failing target was built, and brought the page back. But `sum(rate(x[1m])) / count(up) < 9.7` then paged for hosts that went on serving 10 requests a second each, so it was undone. Nor would it do to leave rates out: `sum(ok)` has the same form as `sum(free_memory)`. A page that names the missing hosts is the safer mistake.

**Why it is a limit.** A series that is 1 on each host may mean health, or one open connection. With the same samples and the same rule, the page is true in one world and false in the other.

**Test.** `TestAShareOfHealthyTargetsIsHeldBackLikeALoadPerTarget` in `internal/ruler` has both worlds. It also shows that `VouchRulesUnknown` pages, and that `vouch_when_partial: fire` does.
