# Missing hosts still sway some rules on a share, or on a load per live host

**How it showed.** In simulated time, with twelve steady hosts, of which a third went dark, or with twenty, of which one died.

1. `sum by (tenant) (r) / on () group_left sum(r) > 0.2` fires for the healthy tenants, if each host serves a few tenants and the dark ones served others.
2. `sum by (depot) (r) / on () group_left sum(r) > 0.6` is held back while over a tenth of the hosts are missing, even if that depot's traffic has really grown tenfold. `VouchRulesUnknown` says so.
3. `sum(max_over_time(open[1m])) > 10.2 * sum(up)` fires for a dead host, though the same rule on `sum(open)` does not.
4. An alert on `sum(open) / sum(up) > 10.2` that a real surge has raised resolves only once a dead host's last value has left the lookback.

**Found by.** The developers who fixed [shares](a-dark-depot-raised-the-share-of-the-others.md) and [loads per host](a-gauge-per-live-host-paged-for-a-dead-one.md).

**Cause.** Whether a lack cancels in a ratio, and whether `up` is a number of hosts that share a load, is judged by the rule's form and by the labels of targets. Steps that change no alert are not confirmed.

**Earlier attempts.** None. [The first](a-share-by-a-label-of-one-metric-paged.md) and [the third](a-smoothed-gauge-per-live-host-paged.md) were fixed in part, and for the rest these ways were weighed, and not built.

1. It is left where a host has several values of the label, the sides are of different metrics, one side selects a tenant, or the missing series have ended. There a tenant that only healthy hosts have looks just like a status code that only they have returned yet, so a page for errors would be held back with it.
2. The dark hosts may be serving any amount, so the samples cannot settle it. Carrying them on, as is done for a few, would rest a page on made-up samples, which so far can only hold one back.
3. It is left for all but a mean over at most 5 minutes. Any other range may be there to remember the dead, as in `sum(max_over_time(member[1h])) > 2 * sum(up)`, which must page.
4. It would take a confirmation at every step, as for [replaced pods](../../../limits/old-pods-delay-a-page.md).

**Fix.** [Two readings](../../../decisions/alerts/two-readings.md) closed all four. The first is false with the dark hosts carried on, and was already true of the others before. The second is true in both readings. The third is false once the dead host is counted as up, and also once its gauge is left out. The fourth is false in both.

**Test.** `TestNoLackSwaysTheseFormsOfRule` and `FuzzEquivalentSpellingsPageAlike` in `internal/ruler`.
