# An alert on the load per live host fired, and stayed, while a target's scrapes failed

**How it showed.** Ten hosts served 10 requests a second each, and the scrapes of one began to fail. `sum(rate(x[1m])) / count(up == 1) > 10.5` fired at once, and did not resolve. Written as `sum(rate(x[1m])) > 10.5 * count(up == 1)`, it also fired for a host that had died.

**Found by.** A tester of the core, and the second form by the developer who fixed it.

**Cause.** The `up` of a failing target has zeros and so no gap. The rule was taken to be sure, though the host leaves the count at once while its rate fades. To confirm the alert's end, the host's counter was made up and its `up` was not, so ten hosts' load was divided by nine. Only a division was known for a load per host.

**Fix.** An `up` that divides another metric, or is compared with a sum of rates, lacks a failing target as it does a silent one. To confirm a change, it is 1 for just those hosts whose other series are made up. So a load balancer's requests per live backend still page for a dead backend.

**Test.** `TestLoadPerLiveHostIsThatOfTheHostsThatAreLeft` in `internal/ruler`.

**Cost.** With over a tenth of the targets failing, a load per live host that is too high is an estimate, and pages 45 s after they began to. A share of healthy targets, such as `sum(ok) / count(up) < 0.97`, [is held back](../../../limits/a-share-of-healthy-targets-is-held-back.md) if failing scrapes alone explain it. Sums of gauges [followed](a-gauge-per-live-host-paged-for-a-dead-one.md).
